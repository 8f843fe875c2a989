# A server that disagrees with the cluster about the archive

An independent test of the operator's procedures found four bugs in which one server's settings overrode what the cluster knew. The rule is now that such a
server confirms nothing that depends on the archive.

| Disagreement | Fix |
|---|---|
| A member lacks `[export]` | Frames say whether their sender has a target. While another member has one, or is silent although the register names a location, the server refuses holds, rules, removals and lock checks, delivers no event, and waits for its peers' archive check instead of declaring its disk checked |
| A reload has changed the target | The server reports no location, so `archive move` and `verify` fail, and `status` warns. `verify` prints the location |
| The new location names another owner | The register records that the cluster has exported as the owner. Such a cluster does not claim a location as a second cluster |
| The map has another id than the archive's cluster with the same members | That is a conflict for any id, not only for one that the members created |

## Rejected

- Refusing whenever the register names a location: an operator could then never end the export.
- Refusing the whole reload, which also delivers revocations.
- Deleting recorded keys outside the cluster's root: the new owner may rely on the same content key.
- Storing the root at the first claim: a cluster that has exported nothing could then not join a shared prefix.
- Failing a move that changes nothing: a repeated `archive move` must succeed. A file that was edited without any reload is therefore shown only by the
  location that both commands print.

The first version refused every such claim, and failed `test_an_upload_under_a_wrong_prefix_hides_no_file`: `export.cluster_id` is how an operator keeps
accidental uploads as a second cluster. That setting permits the claim only beside a cluster that these servers may have replaced, or at a confirmed location
(`AConfiguredIdPermitsNoMoveToAnUnrelatedClustersLocation`). The earlier objects then outlive their removal, which reports them as kept. A single server may have
replaced any other single server, so its claim is always permitted there.

## Cost

Two tagged fields. After `[export]` is removed from all servers, holds and removals wait until every member has answered once.
