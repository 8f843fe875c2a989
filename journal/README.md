# Journal

One file per design decision or [bug](#bugs), with its options, measurements and failures. Figures are those of the time;
[docs/performance.md](../docs/performance.md) has the current ones.

## Transport and time to saved

- [A link's own loss is no evidence of other flows](own-loss.md)
- [Verdicts that expire](expiring-verdicts.md)
- [The baseline](baseline.md)
- [One share of a cell](cell-share.md)
- [The CPU time of haul send](client-cpu.md)
- [Compression on the wire](compression.md)
- [Exit latency of a client](exit-latency.md)
- [Fallback as one state machine](fallback.md)
- [A 3 ms queue on hosts with wake-up latency](host-jitter.md)
- [Addresses and firewalls of real hosts](host-networks.md)
- [Loss recovery within the 2 s limit](loss-recovery.md)
- [Path MTU](path-mtu.md)
- [Reinjection by one prediction and one budget](reinjection.md)
- [Where the time on a road goes](road-lost-time.md)
- [P2 under the strict check](strict-progress.md)
- [The library stream on the connection pool](striped-stream.md)
- [Striping one upload over a pool of connections](striping.md)
- [Mappings, fallback and paths in the transport](transport-design.md)
- [Two windows instead of modes](two-window-controller.md)
- [Small files, record sizes and the hashing pass](upload-pipelining.md)
- [The default congestion control](congestion-control.md). Superseded by [two-window-controller.md](two-window-controller.md).
- [Pauses after the loss of a path](failover-pauses.md). Superseded by [strict-progress.md](strict-progress.md).
- [Scheduler, reinjection and mapping length](scheduler.md). Partly superseded by [reinjection.md](reinjection.md).
- [Commit gaps while a server fails](server-failover.md). Partly superseded by [striping.md](striping.md).
- [Choosing between plain TCP and multipath](upload-path-selection.md). Superseded by [striping.md](striping.md).
- [Finding the path that alters bytes](upload-rewriting-path.md). Superseded by [striping.md](striping.md).
- [Moving an upload to another connection](upload-takeover.md). Superseded by [striping.md](striping.md).

## The truck

- [Segmentation offload under the truck's firewall](segmentation-offload.md)
- [The cellular bytes of a lone small file](lone-file-cost.md)
- [Submitted files, drains and a maximum age](submissions.md)
- [Poll the directories that have no notifications](directory-polls.md)
- [Read a rotation's copy outside the spool](copies-outside-the-spool.md)
- [Captures under overwrites and low space](capture-overwrites-and-space.md)
- [An absent file system is no evidence](absent-volumes.md)
- [One block per sync, for all followed logs](flash-wear.md)
- [Capture a followed log, then upload the capture](log-capture.md)
- [One pattern syntax](patterns.md)
- [`haul log`](piped-logs.md)
- [Time ranges select by overlap](time-ranges.md)
- [The agent's CPU time and removal rate](agent-cost.md)
- [Following a log through rotations](agent-follow.md)
- [The agent on a real truck's host](agent-host.md)
- [What the agent records about a file, and when](agent-records.md)
- [The library's C interface, policies and cancellation](c-interface.md)
- [The order of a name's files after power loss and old state](instance-order.md)
- [Packaging](packaging.md)
- [When the agent may upload and delete a file](agent-spool.md). Superseded by [agent-records.md](agent-records.md).
- [What a drain, a request and a submission wait for](waiter-identities.md)

## Versions and replication

- [Host names in the map, containers and NAT](containers-and-nat.md)
- [Nine voters](voters.md)
- [Restarts that resume](restarts.md)
- [Early commits](early-commits.md)
- [Removal beside a running upload](removal.md)
- [Servers upgrade together](upgrade-together.md)
- [Entry servers under overload](entry-server-selection.md)
- [When `send` may store bytes under a reserved ordinal](first-ordinal.md)
- [Fencing an earlier map without trusting etcd](map-fence.md)
- [Peer links, health and handoffs that can be interrupted](peer-links.md)
- [No prefix mixes two contents](prefix-identity.md)
- [Replication shape](replication-shape.md)
- [One slow replica](slow-replica.md)
- [The version model and its coordinator](version-model.md)
- [Open requests that a truck has left behind](abandoned-opens.md). Superseded by [version-model.md](version-model.md).
- [Replication without a leader](replication-protocol.md). Partly superseded by [version-model.md](version-model.md).

## Storage and the archive

- [Commits through the archive](archive-commits.md)
- [Retention](retention.md)
- [Object stores other than a nearby MinIO](object-stores.md)
- [Multipart objects that share their bytes with an upload](multipart-aborts.md)
- [One agreed deletion, and holds](deletion.md)
- [A cursor over completions](completion-cursor.md)
- [Catalog segments](catalog-segments.md)
- [The archive's location is a replicated register](archive-location.md)
- [Manifest streams](manifest-streams.md)
- [Age from uptime instead of dates](proven-age.md)
- [The archive as a replica that can fail](archive-replica.md)
- [The cost of an export, and failures that stay local](export-cost.md)
- [Repair per extent](extent-repair.md)
- [An index that only grows](index-growth.md)
- [Deleted and truncated index files, and a full disk](lost-index-files.md)
- [A group-commit log or a file per upload; direct or buffered](storage-layout.md)
- [Recovering the store after crashes and damage](storage-recovery.md)
- [Sharing the disk among trucks](store-admission.md)
- [The store as one replica's disk](store-interfaces.md)
- [Migrating the store from format 1](store-migration.md)
- [Export, eviction and rebuilding the index](export.md). Partly superseded by [archive-replica.md](archive-replica.md).
- [Repair after a read error](read-errors.md). Superseded by [extent-repair.md](extent-repair.md).
- [A server that disagrees with the cluster about the archive](archive_agreement.md)
- [Changes of holds and rules are ballots](policy-ballots.md)
- [Rebuilds from a copied, restored or abandoned archive](rebuild_from_copies.md)
- [Records without bytes, and backups that precede a handoff](restore_across_growth.md)
- [An uncertain date or name must not permit a deletion](uncertain-dates-and-names.md)

## The server's cost and overload

- [Bound the uncommitted bytes on a saturated link](pipeline-limit.md)
- [A shift change's backlog: the router, and the result on separate machines](backlog.md)
- [The latest versions of a range](latest-versions-of-a-range.md)
- [Few large uploads at once, and small files first](link-admission.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [Admission under overload](admission.md)
- [Trucks back off from an overloaded server](overload-backoff.md)
- [Plain connections only when they can help](needless-handshakes.md)
- [Predicted ACKs, and what remains of the packet path](predicted-acks.md)
- [The back end's cost per byte and per file](back-end-cost.md)
- [Shared writes between peers](peer-write-coalescing.md)
- [Fewer ACKs and receipts from a busy server](busy-server-acks.md)
- [Export and repair yield to a backlog](yielding-to-a-backlog.md)
- [The cost of replication: blocks, and what was built instead](replicated-blocks.md)
- [Bulk ranges](bulk-ranges.md)
- [A log reader or an idle client must stop nothing](blocked-logs-and-idle-clients.md)
- [CPU per committed byte in the store](hashing.md)
- [Ingest shards, and the cost of a commit](ingest-shards.md)
- [Steering packets to the owning thread](packet-steering.md)
- [The cost of a packet thread, as packaged](packet-thread-cost.md)
- [Receiving without a full turn](receive-fast-path.md)
- [Dividing receive memory](receive-memory.md)
- [Memory for downloads, listings and a blocked disk](response-memory.md)
- [Reading one version of a name that has thousands](reads-of-one-name.md)
- [The server's cost under the production mix](server-cost.md)
- [Server packet I/O](server-packet-io.md)
- [The cost of TLS handshakes](tls-handshakes.md)
- [TLS records and idle memory](tls-records.md)
- [Thousands of trucks reconnecting at once](upload-handshake-overload.md)
- [CPU cost of replication](replication-cost.md). Superseded by [server-cost.md](server-cost.md).
- [What the fixes after 0.3.0 cost on the data path](cost-of-the-fixes.md)

## Fleet control

- [Groups and rollouts](groups.md)
- [Downloading a selection](bulk-download.md)
- [Ordering reports without dates, and one cluster time](report-order.md)
- [Signed revocations](signed-revocations.md)
- [The admin API and `haul status`](admin-api.md)
- [The console](console.md)
- [How orders reach an idle truck](control-channel.md)
- [Credentials](credentials.md)
- [Erasure](erasure.md)
- [Orders to trucks, and their reports](fleet-orders.md)
- [A fleet's day, from the documentation alone](operator-trial.md)
- [Replicated documents, and revocations on them](replicated-documents.md)
- [The order of group configurations](configuration_order.md)

## Testing

- [The record of 0.3 against its promises](record-0.3.md)
- [The soak](soak.md)
- [The scale of 0.3 on one machine](scale-0.3.md)
- [Figures of release 0.3.0](figures-0.3.0.md)
- [The cluster's figures of release 0.3.0](cluster-figures-0.3.0.md)
- [Pinned seeds are no regression tests](simulation-seeds.md)
- [Why the simulation was 2.4 times too optimistic](simulated-hosts.md)
- [Check simulated logs against the exact guarantee](log-checker.md)
- [Replicated blocks and archive commits: the models](blocks-and-chunks.md)
- [Models for uploads with two replicas down](availability-models.md)
- [Holds and catalog segments: the models](holds-and-segments.md)
- [The time of CI, and of one edit](ci-time.md)
- [Audit of the promises](audit.md)
- [Bugs that the checkers found](checker-findings.md)
- [Fitting CI on two cores](ci-cost.md)
- [Code reviews](code-review.md)
- [One emulator for virtual and real time](emulator.md)
- [What the fleet runs found](fleet-scale.md)
- [Checking client histories](history-checker.md)
- [Tests at the limits](limits.md)
- [Long runs](long-runs.md)
- [Model checking of the version rules](model-checking.md)
- [Planted bugs](planted-bugs.md)
- [The cluster's weakened checks, reviewed](restored-cluster-checks.md)
- [What the seeded simulation checks, and how](simulation-design.md)
- [Checks that could not fail](verifiers.md)
- [Checking the version model in the code](version-model-checking.md)
- [Figures of release 0.1.1](figures-0.1.1.md). Superseded.

## Bugs

The README's [known issues](../README.md#known-issues) are those that are open. `AREA/NAME.py` names the script that first showed a bug;
those written during the work on 0.2.1 are in `tests/reproductions` of commits 95bdbb5, 631daf0, f662aa4, 0467682, d4579c7 and b58f93d. RS and RT numbers are rows of the audit of 0.2.0.

- [Abandoned downloads blocked the admin API](bugs/abandoned_downloads_block_admin_api.md)
- [An agent's abandoned file replaced a later `send`](bugs/abandoned_file_becomes_latest.md)
- [An absent log takes the copies of another log with its base name](bugs/absent_log_takes_copies_of_sibling.md)
- [A server that was stopped during a clock step counts it twice](bugs/absent_server_doubles_clock_step.md)
- [access.log omitted the refused elements of a batch](bugs/access_log_omits_refused_erasure.md)
- [ACKs above a `rate_limit` stalled a failover](bugs/acks_above_rate_limit_stall_failover.md)
- [`add` directly after `drain` was refused for lack of space](bugs/add_after_drain_lacks_space.md)
- [With many trucks, `add` directly after `drain` was still refused for lack of space](bugs/add_after_drain_with_many_trucks_lacks_space.md)
- [Uploads were admitted after a failed measurement of the free space](bugs/admission_with_unknown_free_space.md)
- [An agent accepted an expired server](bugs/agent_accepts_expired_server.md)
- [A restart of the agent repeated an old backward step of its clock](bugs/agent_restart_repeats_backward_step.md)
- [Two of 600 agent seeds failed since captures](bugs/agent_seeds_fail_after_captures.md)
- [One altered join ended a plaintext stream](bugs/altered_token_ends_plaintext_stream.md)
- [A failing archive check stopped exports after a plain restart](bugs/archive_check_stops_exports.md)
- [A short outage of the archive ended an idle stream's upload](bugs/archive_outage_ends_idle_stream_upload.md)
- [A rolling restart during an archive outage ended a stream](bugs/archive_outage_ends_stream.md)
- [An archive outage made an agent save a rotated log under its rotated name](bugs/archive_outage_renames_rotated_log.md)
- [The simulation's audit reports the object of a removal that has failed](bugs/audit_reports_object_of_failed_removal.md)
- [The backup of a moved log passed for the closed log, and displaced unsaved files](bugs/backup_of_moved_log_passes_for_the_log.md)
- [Backups from before a handoff hid exported files](bugs/backups_before_handoff_hide_files.md)
- [A backward step of a truck's clock let a delayed report win](bugs/backward_truck_step_restores_old_report.md)
- [A server that blocked on its configuration or credentials ignored SIGTERM](bugs/blocked_configuration_read_ignores_sigterm.md)
- [A replica with a blocked disk grew without a bound](bugs/blocked_disk_exceeds_memory_limit.md)
- [A blocked disk made downloads hang](bugs/blocked_disk_hangs_downloads.md)
- [Blocked disk reads prevented a server's exit](bugs/blocked_reads_prevent_stop.md)
- [Blocked reads of stored data stopped all uploads](bugs/blocked_reads_stop_all_uploads.md)
- [A server whose disk blocked during its start ignored SIGTERM](bugs/blocked_start_ignores_sigterm.md)
- [A brief read error lowered the resume offset](bugs/brief_read_error_ends_stream_upload.md)
- [A burst of trucks preempts an upload without an overload](bugs/burst_preempts_upload_without_overload.md)
- [Copies in bzip2 were skipped](bugs/bzip2_copies_are_skipped.md)
- [`ca_file` kept the system's certificates](bugs/ca_file_keeps_system_certificates.md)
- [A truncation without a visible hole discarded the backup](bugs/cached_preallocation_discards_backup.md)
- [A camera beside a log blocked its completion](bugs/camera_beside_log_blocks_completion.md)
- [A camera beside a log blocked every drain](bugs/camera_beside_log_blocks_drain.md)
- [Two names shared one object in a case-insensitive archive](bugs/case_insensitive_archive_shares_objects.md)
- [The share of a cell misses its limits on real packets and in seven simulated cells (open)](bugs/cell_shares_miss_their_limits.md)
- [A cluster that had added a member did not recognize its archive](bugs/changed_cluster_is_not_rebuilt.md)
- [The durability checker reported the removal of a delayed attempt](bugs/checker_reports_removal_of_delayed_attempt.md)
- [After a power failure with two dead servers, one truck's chunks stop every query](bugs/chunks_of_unavailable_truck_stop_rebooted_cluster.md)
- [Repeated reads kept a repair pending](bugs/chunks_repair_pending_after_restore.md)
- [CI failed on a new machine](bugs/ci_fails_on_a_new_machine.md)
- [A clean stop loses a deleted log that is larger than the free space](bugs/clean_stop_loses_log_without_space.md)
- [A clean stop truncated a deleted log that had a backup](bugs/clean_stop_truncates_backed_up_log.md)
- [One start with a clock ahead disables the search for the copies of an absent log](bugs/clock_ahead_disables_copy_search.md)
- [The correction of slow clocks made new files old](bugs/clock_step_ages_new_files.md)
- [A clock step before the start uploads a part of a temporary file](bugs/clock_step_before_start_splits_recording.md)
- [A clock step between two runs aged a temporary file](bugs/clock_step_between_runs_uploads_temporary_file.md)
- [A step of the clock ended a file's deadline](bugs/clock_step_ends_deadline.md)
- [A forward clock step aged the files of an earlier boot](bugs/clock_step_erases_files_of_earlier_boot.md)
- [A step of the clock aged new files](bugs/clock_step_uploads_temporary_file.md)
- [Without a majority of correct clocks, files get a wrong date](bugs/clocks_without_majority_misdate_files.md)
- [Commands succeeded without their output](bugs/closed_output_reports_success.md)
- [A closed stream discarded bytes that had arrived](bugs/closed_stream_discards_received_bytes.md)
- [Replacement servers that started without [export] hid the archive](bugs/cluster_without_export_hides_archive.md)
- [A manifest in cold storage kept an intact server unready](bugs/cold_manifest_blocks_upgrade.md)
- [A file that was sent again stayed on the servers if its object was cold](bugs/cold_object_blocks_eviction.md)
- [A prefix in cold storage failed `archive verify`](bugs/cold_prefix_fails_verification.md)
- [A commit that overtook its receipt ended `send -`](bugs/commit_before_receipt_ends_stream_upload.md)
- [A deleted log without unsent bytes never completed after a kill](bugs/committed_deleted_log_never_completes.md)
- [A complete copy of the archive was refused after an accepted loss](bugs/complete_copy_refused_after_accepted_loss.md)
- [A completion's time changed after its manifest was written](bugs/completion_time_differs.md)
- [Concurrent configurations diverged](bugs/concurrent_configurations_diverge.md)
- [Concurrent downloads exhausted the replicas' memory](bugs/concurrent_downloads_exhaust_replica_memory.md)
- [`fleet configure` accepted an empty list of servers](bugs/configuration_without_servers.md)
- [A truck ignored a confirmed configuration, so `fleet status` did not show it](bugs/confirmed_configuration_is_not_shown.md)
- [A congested cell throttles the trucks outside it](bugs/congested_cell_throttles_other_trucks.md)
- [After congestion, all trucks moved from one server to the next](bugs/congestion_redirects_all_trucks.md)
- [Some depots are slower than with `bbr` (open)](bugs/congestion_targets_are_missed.md)
- [The console could not play a large evicted clip](bugs/console_cannot_play_large_evicted_clip.md)
- [The console cannot request a file that is being appended to](bugs/console_cannot_request_appended_file.md)
- [Ten faults of the console](bugs/console_faults.md)
- [A running console failed after a rotation of the authority](bugs/console_keeps_old_credentials.md)
- [Five omissions of the console](bugs/console_omits_marks.md)
- [The copy of a deleted log was not made, or lost its name, rule or order](bugs/copies_of_deleted_logs.md)
- [A slow link carried copies of data that the server already held](bugs/copies_of_delivered_data.md)
- [The copy of a generation that the agent never read is not uploaded](bugs/copy_of_unread_generation_is_lost.md)
- [A copy that was made during the upgrade did not continue its log](bugs/copytruncate_during_upgrade_leaves_partial_version.md)
- [New content of a truncated log inherited its expired deadline](bugs/copytruncate_keeps_expired_deadline.md)
- [An earlier generation continued a truncated log](bugs/copytruncate_makes_older_log_latest.md)
- [Copies of logs were saved under each other's names](bugs/copytruncate_swaps_logs.md)
- [copytruncate without a copy loses unsent bytes](bugs/copytruncate_without_copy.md)
- [A server kept the wall clock of its start](bugs/corrected_clock_erases_new_files.md)
- [A corrected clock withheld a request](bugs/corrected_clock_withholds_request.md)
- [A corrected server clock admits a delayed report](bugs/corrected_server_clock_admits_delayed_report.md)
- [A corrected server clock hides the listings after a truck's snapshot](bugs/corrected_server_clock_hides_snapshot.md)
- [An object that was corrupted under its ETag counted as a copy](bugs/corrupt_object_counts_as_saved.md)
- [An object that the store could not read was never written again](bugs/corrupt_object_is_never_rewritten.md)
- [A cursor ignored an earlier `--completed-since`](bugs/cursor_ignores_earlier_completed_since.md)
- [A cursor skipped files after a restore](bugs/cursor_skips_files_after_restore.md)
- [A cut-off server sent a replaced group configuration](bugs/cut_off_server_sends_stale_group_configuration.md)
- [A cut-off server showed the fleet's reports to a revoked operator](bugs/cut_off_server_serves_revoked_operator.md)
- [A single server with damaged document files called its orders absent](bugs/damaged_documents_deny_orders.md)
- [Damage at the end of the journal looked like a crash](bugs/damaged_journal_tail_loses_saved_files.md)
- [A rebuild skipped a damaged manifest](bugs/damaged_manifest_gives_false_absent.md)
- [Each damaged copy on a single server delays a name's logs by 15 s (open)](bugs/damaged_only_copies_delay_logs.md)
- [A damaged order file withdrew groups](bugs/damaged_order_file_withdraws_groups.md)
- [Any cluster replaced a damaged owner object](bugs/damaged_owner_object_changes_owner.md)
- [A kill and one damaged copy of the agent's state saved two files twice](bugs/damaged_state_copy_repeats_files.md)
- [After a power loss, damage to the journal's end made a saved file absent](bugs/damaged_tail_after_power_loss_denies_file.md)
- [The damaged only copy of uncommitted bytes blocked a handoff (open)](bugs/damaged_uncommitted_copy_blocks_handoff.md)
- [A damaged uncommitted tail makes the committed prefix unreadable (open)](bugs/damaged_uncommitted_tail_blocks_partial_get.md)
- [The deadline is 61 s, or 66 s, rather than 60 s (no defect)](bugs/deadline_exceeds_60_seconds.md)
- [A deferred link that has become slower exceeds the 2 s of P2](bugs/deferred_link_exceeds_failover_limit.md)
- [The delay of some trucks throttled an idle server](bugs/delay_of_other_trucks_throttles_server.md)
- [A delayed DELETE could destroy a version under a later hold](bugs/delayed_delete_outlasts_hold.md)
- [A delayed listing replaced a later one](bugs/delayed_listing_replaces_later_one.md)
- [A delayed release ended a later hold](bugs/delayed_release_ends_later_hold.md)
- [A delayed `remove` deleted a later upload](bugs/delayed_remove_deletes_later_upload.md)
- [A tombstone that was delayed across a restore of all replicas ignored a new hold](bugs/delayed_tombstone_ignores_hold_after_restore.md)
- [A queued copy removed the backup of a waiting log, and was then deleted](bugs/deleted_copy_loses_waiting_log.md)
- [A cluster whose directories were deleted called saved files absent](bugs/deleted_directories_give_not_found.md)
- [Deleted logs filled the disk despite min_free_space](bugs/deleted_logs_defeat_min_free_space.md)
- [A denied DELETE passed for a lock](bugs/denied_deletion_counts_as_lock.md)
- [Waiting logs used up the descriptors](bugs/descriptor_limit_stops_uploads.md)
- [A brief error closed the only descriptor of a deleted log](bugs/descriptor_shortage_loses_deleted_log.md)
- [A request for a directory denied the files of an agent of 0.2](bugs/directory_request_misses_files_of_old_agent.md)
- [A prefix with a dot segment hid the manifests](bugs/dot_prefix_hides_manifests.md)
- [Concurrent downloads exceeded the memory limit](bugs/downloads_exceed_memory_limit.md)
- [A drain after a restart takes preallocated zeros for content](bugs/drain_after_restart_saves_preallocated_zeros.md)
- [A drain reports a file as deleted that grows during a restart of the agent](bugs/drain_fails_for_append_during_restart.md)
- [`drain` fails when an `on_request` file expires](bugs/drain_fails_for_expired_on_request_file.md)
- [A drain filled its receiver and then waited](bugs/drain_fills_receiver_and_hangs.md)
- [`drain` outlasts its timeout if the agent does not answer (open)](bugs/drain_ignores_timeout_of_silent_agent.md)
- [A drain made a damaged complete version absent](bugs/drain_makes_damaged_version_absent.md)
- [The drain of the last, damaged copy of a committed tail shortened the prefix](bugs/drain_of_damaged_last_copy_shortens_prefix.md)
- [A drain omitted the final zeros of a log](bugs/drain_omits_final_zeros.md)
- [`drain` succeeds early on exFAT](bugs/drain_succeeds_early_on_exfat.md)
- [`drain` succeeds for a file that the agent has deleted](bugs/drain_succeeds_for_dropped_file.md)
- [`drain` succeeds for a file that is deleted while the agent restarts](bugs/drain_succeeds_for_file_deleted_during_restart.md)
- [`drain` succeeds for a recording that is overwritten in place](bugs/drain_succeeds_for_overwritten_file.md)
- [`drain` succeeds when a present file is compressed or replaced (open)](bugs/drain_succeeds_for_replaced_file.md)
- [A manifest in both targets made a member accept an outdated copy of the archive](bugs/duplicate_manifest_hides_outdated_copy.md)
- [A file can have two events after two replicas were down](bugs/early_commit_repeats_event.md)
- [Restored agent state replaces a Seal that only unreachable replicas have](bugs/early_commit_replaces_seal.md)
- [An early eviction trusted the ETag of an S3 object](bugs/early_eviction_trusts_etag.md)
- [Losing the first subflow within a round trip ended a plaintext stream](bugs/early_reset_ends_plaintext_stream.md)
- [A healthy server was drained after etcd's keys were deleted](bugs/emptied_etcd_drains_healthy_server.md)
- [A member with a replaced disk accepted an outdated copy of the archive](bugs/empty_disk_accepts_outdated_copy.md)
- [An empty label stopped a file's export](bugs/empty_label_blocks_export.md)
- [After an upgrade, an empty log hides the copy of a finished one](bugs/empty_log_hides_copy_after_upgrade.md)
- [An empty log used up its deadline](bugs/empty_log_uses_up_deadline.md)
- [An empty `--option=` takes the next option as its value (open)](bugs/empty_option_consumes_next_option.md)
- [A server aborts when it drops a copy that an empty Seal contradicts](bugs/empty_seal_aborts_server.md)
- [Two empty disks confirmed that an order is absent](bugs/empty_voters_deny_stored_order.md)
- [The agent crashed when a log ended while a copy of another was inspected](bugs/ended_log_crashes_agent.md)
- [The end of a rollout restored the old configuration](bugs/ending_rollout_restores_old_configuration.md)
- [Servers that were appended to a static map formed a second cluster](bugs/enlarged_map_splits_cluster.md)
- [Enrolment certified a revoked key](bugs/enrolment_certifies_revoked_key.md)
- [An erasure by age deleted versions that completed while it ran](bugs/erase_by_age_deletes_new_completion.md)
- [A fast clock of the operator erased new files](bugs/erase_by_age_uses_workstation_clock.md)
- [A file that release 0.1 had resumed could never be deleted](bugs/erase_keeps_file_resumed_under_old_release.md)
- [An erased truck's file names stayed in its listing](bugs/erase_keeps_names_in_spool_listing.md)
- [Erasure kept every object after a move](bugs/erase_keeps_objects_after_move.md)
- [A leaving server kept erased bytes until its handoff ended](bugs/erase_leaves_bytes_on_leaving_server.md)
- [A removal missed the keys that release 0.1 gave to long names](bugs/erase_leaves_prefix_from_old_release.md)
- [`erase` can omit a stream that it has erased](bugs/erase_omits_erased_stream.md)
- [`erase` reported a stream as erased that had kept its bytes](bugs/erase_reports_surviving_stream.md)
- [`erase`, `remove` and `list` ignored a known loss](bugs/erase_succeeds_on_missing_directory.md)
- [An erased truck's file returned with an absent server](bugs/erased_truck_returns_with_absent_server.md)
- [A stream that was fenced and then removed failed only after 61 s](bugs/erasure_after_fence_stalls_stream.md)
- [Erasure keeps names, sizes and hashes (open without eviction)](bugs/erasure_keeps_names.md)
- [Erasure left the batches of release 0.1's crashes](bugs/erasure_leaves_crashed_batches.md)
- [A removal left the parts of an unrecorded prefix](bugs/erasure_leaves_parts_of_prefix.md)
- [`erase --truck` asks for the deletion of an object whose export is running](bugs/erasure_names_object_of_running_export.md)
- [`erase` of files from release 0.1 timed out](bugs/erasure_of_migrated_versions_times_out.md)
- [An upload whose prefix was evicted resumed at offset 0](bugs/evicted_prefix_resumes_at_zero.md)
- [On exFAT, a rename to another case saves a file twice](bugs/exfat_case_rename_saves_file_twice.md)
- [A download to exFAT mixes directories that differ in case](bugs/exfat_download_mixes_directories.md)
- [A download to exFAT joins names, or fails on a colon](bugs/exfat_download_overwrites_other_file.md)
- [A fast clock reopened an exhausted link at each start](bugs/exhausted_link_is_used_with_fast_clock.md)
- [The console misreports an expired login](bugs/expired_login_is_misreported.md)
- [An agent with a correct clock accepted an expired server](bugs/expired_server_stays_accepted.md)
- [A peer's export records exhausted the reserve before the first eviction](bugs/export_backlog_exhausts_reserve.md)
- [An erasure that removed nothing ended a stream](bugs/failed_erasure_ends_stream_upload.md)
- [A failed release deleted a held file](bugs/failed_release_deletes_held_file.md)
- [`remove` and `erase` gave no or wrong advice after a failure](bugs/failed_removal_hides_its_effect.md)
- [A failed removal ran later and deleted a new upload](bugs/failed_remove_deletes_later_upload.md)
- [A failed `send` changes a saved file's modification time](bugs/failed_send_changes_modification_time.md)
- [One failed write ended a stream's upload](bugs/failed_write_ends_stream_upload.md)
- [Failing listings stopped exports after a restart](bugs/failing_listing_stops_exports.md)
- [The correction of a fast boot cancelled that of a later step](bugs/fast_boot_cancels_step_correction.md)
- [A formerly fast clock hid a drained server's manifest from restored replicas](bugs/fast_clock_hides_manifest_from_restore.md)
- [A majority of fast clocks hid later manifests from restored replicas](bugs/fast_clocks_hide_manifest_from_restore.md)
- [An erasure on the one fast host of a cluster deleted new files](bugs/fast_host_erases_new_files.md)
- [A fast server clock hid a truck's later reports](bugs/fast_server_clock_freezes_status.md)
- [A fast server clock hid the reports of that server's trucks](bugs/fast_server_clock_hides_its_trucks_reports.md)
- [An old listing replaced one from a fast server clock](bugs/fast_server_clock_restores_old_listing.md)
- [An old report and listing from a fast clock replaced later ones](bugs/fast_server_clock_restores_old_report.md)
- [A server with a fast clock denied the request that it had confirmed](bugs/fast_server_denies_confirmed_request.md)
- [A fast server denies a request during an upgrade](bugs/fast_server_denies_request_during_upgrade.md)
- [An agent whose clock is far ahead refuses every server (open)](bugs/fast_truck_clock_refuses_servers.md)
- [A fenced stream can bring removed bytes back](bugs/fence_lets_removed_stream_return.md)
- [A file behind a higher priority timed out if its client had a backup connection](bugs/file_behind_priority_times_out_with_backup_connection.md)
- [A file named `.haul-removing` was not uploaded, and stopped deletions](bugs/file_with_quarantine_name_blocks_removals.md)
- [The first late mount of the state ended a running request](bugs/first_late_mount_of_state_ends_request.md)
- [`get --follow --upload-id` missed a newer completion](bugs/follow_by_id_misses_newer_completion.md)
- [`get --follow` missed a newer completion](bugs/follow_misses_newer_completion.md)
- [The quota omitted the padding of small commits](bugs/followed_logs_exceed_quota.md)
- [Followed logs held every handle of a truck](bugs/followed_logs_hold_every_handle.md)
- [A foreign file beside the manifests blocks a restart](bugs/foreign_file_in_archive_blocks_restart.md)
- [A forged DATA_ACK went unnoticed on a connection with one path](bugs/forged_data_ack_on_one_path.md)
- [A forged document version outlasted a stolen server key](bugs/forged_version_outlasts_stolen_server_key.md)
- [Replicas of an unsealed upload returned different bytes](bugs/forked_replicas_return_different_ranges.md)
- [A recorded former holder blocks a quorum with a replica of 0.2.0](bugs/former_holder_blocks_mixed_quorum.md)
- [A server of 0.3.0 deleted a file that a later release held](bugs/former_server_deletes_held_file.md)
- [A symbolic link in `/etc/fstab` hides the archive's missing mount](bugs/fstab_link_hides_missing_mount.md)
- [Nothing could be removed from a full archive](bugs/full_archive_blocks_removal.md)
- [A full replica never became current after a restart](bugs/full_cluster_refuses_removal_after_restart.md)
- [A torn line of access.log corrupted the next entry](bugs/full_disk_corrupts_next_access_log_entry.md)
- [A full disk spent its reserve on refused uploads](bugs/full_disk_refuses_removal.md)
- [An erasure stopped before the versions that would have freed space](bugs/full_disk_stops_erasure_before_local_copies.md)
- [A full replica and a restart ended a stream's upload](bugs/full_replica_ends_stream_upload.md)
- [A full replica kept the bytes of a file that was removed in its absence](bugs/full_replica_keeps_removed_bytes.md)
- [A full replica stopped an erasure by age](bugs/full_replica_stops_erasure_by_age.md)
- [A server that is full of connections misses upload deadlines](bugs/full_server_misses_upload_deadlines.md)
- [A full server refuses the join of a running upload](bugs/full_server_refuses_join_of_running_upload.md)
- [Clips that are dated far ahead outlive newer ones](bugs/future_dated_files_are_deleted_last.md)
- [Gap records exhausted the quota](bugs/gap_records_exhaust_quota.md)
- [One 404 of a gateway let `remove` hide a locked version](bugs/gateway_error_hides_locked_version.md)
- [`get` exited with a usage error if its version was sent again](bugs/get_of_resent_version_exits_with_usage_error.md)
- [A truck alternated between two clusters](bugs/group_for_other_cluster_makes_truck_alternate.md)
- [A growing file kept the time at which its upload opened](bugs/growing_file_keeps_first_time.md)
- [A growing log never reached a deadline longer than the uptime](bugs/growing_log_never_reaches_deadline.md)
- [A handoff dropped committed bytes that only a silent server had](bugs/handoff_drops_bytes_of_silent_server.md)
- [A handoff left every copy of a committed prefix behind](bugs/handoff_ends_during_resumed_copy.md)
- [A brief partition during a handoff opened an upload below its commit](bugs/handoff_opens_upload_below_its_commit.md)
- [Any new connection of a truck admitted its delayed listing](bugs/handshake_admits_delayed_listing.md)
- [An observer of the first handshake can join or reset a connection (open)](bugs/handshake_observer_joins.md)
- [A hard link to a followed log was not uploaded](bugs/hard_link_of_followed_log_is_not_uploaded.md)
- [An updated header stopped a small backup](bugs/header_update_stalls_small_backup.md)
- [A hold by time misses a camera in local time (open)](bugs/hold_misses_camera_in_local_time.md)
- [Hold misses piped upload](bugs/hold_misses_piped_upload.md)
- [Hold misses recording of unset clock](bugs/hold_misses_recording_of_unset_clock.md)
- [Hold misses rotated log copy](bugs/hold_misses_rotated_log_copy.md)
- [A hold's prefix missed names that a retention rule matches](bugs/hold_prefix_misses_dotted_path.md)
- [A hold through a member without [export] was lost](bugs/hold_through_member_without_export_is_lost.md)
- [A date in `hold add --until` omitted that day](bugs/hold_until_date_omits_that_day.md)
- [An HTTPS portal ends a running stream](bugs/https_portal_ends_stream.md)
- [An unresponsive former directory delayed a move of the archive](bugs/hung_former_mount_blocks_move.md)
- [Periodic writes exhausted the reserve of an idle full disk](bugs/idle_full_disk_exhausts_reserve.md)
- [A log that regrows at once and is then idle loses a generation](bugs/idle_regrown_log_is_lost.md)
- [An idle single server joined a cluster](bugs/idle_single_server_joins_cluster.md)
- [An idle stream failed behind a proxy](bugs/idle_stream_fails_behind_proxy.md)
- [An idle stream did not connect over a new link](bugs/idle_stream_misses_new_link.md)
- [A negated ignore pattern skips the rotated parts of `haul log` (open)](bugs/ignore_list_skips_rotated_piped_log.md)
- [A snapshot of a log was deleted as its copy](bugs/incident_snapshot_is_deleted_as_copy.md)
- [A copy of the archive without its latest manifests was accepted](bugs/incomplete_archive_copy_is_accepted.md)
- [An inexact correction of a backward step postpones erasure](bugs/inexact_correction_blocks_erasure.md)
- [An open or refused log blocked all later logs of its name](bugs/inherited_descriptor_blocks_later_logs.md)
- [An interrupted `retention set` replaced later rules](bugs/interrupted_retention_set_wins.md)
- [The join backoff paused a plaintext stream whose subflows delivered data](bugs/join_backoff_pauses_plaintext_stream.md)
- [A kill after a suspension skipped a generation](bugs/kill_after_suspension_skips_generation.md)
- [A kill just after a truncation discarded the backup](bugs/kill_after_truncation_discards_backup.md)
- [A killed agent loses the unsent bytes of a deleted log](bugs/killed_agent_loses_deleted_log.md)
- [A reused host that was killed after its refill blocked `list`](bugs/killed_reused_host_blocks_listing.md)
- [The labels `camera` and `camera2` stopped a file's export](bugs/label_key_prefix_blocks_export.md)
- [A label with a final space left a truck out of its group](bugs/label_with_final_space_misses_group.md)
- [A kill left a growing deleted log partial, and sent its backup again](bugs/lagging_backup_is_sent_again.md)
- [A large case is never released](bugs/large_case_is_never_released.md)
- [A large congested cell can still throttle the trucks outside it](bugs/large_cell_still_throttles_other_trucks.md)
- [A large log never completed without space](bugs/large_log_never_completes_without_space.md)
- [A replica that started before its archive mount kept its copies](bugs/late_archive_mount_evicts_nothing.md)
- [An update in the middle of a large log was captured late](bugs/late_capture_of_updates.md)
- [A late removal intent blocked the events of an evicted file's later saves](bugs/late_intent_blocks_events.md)
- [A late mount hid the first lines of a log](bugs/late_mount_hides_log_lines.md)
- [A late mount renamed waiting generations](bugs/late_mount_renames_log_generations.md)
- [A late mount skips the rotated copy of an absent log](bugs/late_mount_skips_copy.md)
- [A PUT that arrived after a removal and a restart stayed for a week](bugs/late_put_outlives_removal.md)
- [The copy of a later log took the upload of an earlier one](bugs/later_copy_takes_upload_of_earlier_log.md)
- [The library aborted at the descriptor limit](bugs/library_aborts_at_descriptor_limit.md)
- [The library ignores `priority`](bugs/library_ignores_priority.md)
- [Link claims included backup links that carried no data](bugs/link_claims_include_backup_links.md)
- [A Linux receiver reads wrong bytes behind a middlebox that merges segments (open)](bugs/linux_receiver_reads_wrong_bytes_after_merge.md)
- [`list --label` split a value at its commas](bugs/list_misses_label_with_comma.md)
- [`list` showed a size that one disk had, and later less](bugs/listed_size_of_one_disk_falls.md)
- [Nothing interrupted a waiting accept()](bugs/listener_accept_cannot_be_interrupted.md)
- [A stream's listener took one share for each link that strips options](bugs/listener_connections_are_not_coupled.md)
- [A plaintext listener dropped an idle Linux peer](bugs/listener_drops_idle_linux_peer.md)
- [Packets that the truck's kernel dropped used up a quota](bugs/local_drops_exhaust_quota.md)
- [A restart abandoned a moved log that only the fleet's configuration followed](bugs/local_ignore_list_loses_moved_log.md)
- [A local renewal left an applied certificate order rejected](bugs/local_renewal_leaves_rejected_certificate.md)
- [Locked checkpoints stalled the servers](bugs/locked_checkpoints_stall_servers.md)
- [A failed removal hid a locked object](bugs/locked_object_is_hidden.md)
- [A locked object that 0.2.1 removed fails the verification](bugs/locked_removal_fails_verification.md)
- [Two faults of the simulation's log checks](bugs/log_checkers_misjudge_versions.md)
- [A log's copy kept the deadline of another rule](bugs/log_copy_takes_deadline_of_other_rule.md)
- [A log's version includes the copy of another log (open)](bugs/log_includes_copy_of_other_log.md)
- [A log that began and was rotated during a stop was never saved](bugs/log_of_stopped_agent_is_never_saved.md)
- [A log on a new card was not followed](bugs/log_on_new_card_is_not_followed.md)
- [A followed log got half of a link beside files with another link policy](bugs/log_shares_link_with_other_policy.md)
- [A log that resembled a copy waited 60 s for its first commit](bugs/log_that_resembles_copy_waits.md)
- [On saturated links, a followed log waits with its truck's clip](bugs/log_waits_beside_own_clip.md)
- [A repeated header hid a rotation](bugs/log_with_header_hides_rotation.md)
- [A log without an extension uploads unrelated files from outside the spool](bugs/log_without_extension_uploads_unrelated_files.md)
- [One long delay disabled the order of a truck's reports](bugs/long_delay_disables_report_order.md)
- [A read-back that timed out counted as a success](bugs/long_read_back_confirms_damage.md)
- [A long read-back failed `send -`](bugs/long_read_back_fails_stream_upload.md)
- [A read error of over 15 s ended a stream on a single server](bugs/long_read_error_ends_stream.md)
- [Above an RTT of 2.5 s, a truck uploaded but got no orders](bugs/long_rtt_blocks_orders.md)
- [A valid configuration was rolled back on a long link beside dead links](bugs/long_rtt_with_dead_links_rolls_back_configuration.md)
- [Every long connection attempt went to the same server](bugs/long_rtt_with_dead_server_blocks_orders.md)
- [A longer RTT of nearly idle trucks throttles a server](bugs/longer_rtt_of_idle_trucks_throttles_server.md)
- [A repair made the uncommitted side of a fork look committed](bugs/longer_uncommitted_fork_blocks_queries.md)
- [The archive loses an object between its check and the eviction](bugs/loss_between_check_and_eviction.md)
- [A member with a webhook refused a target whose loss its peers had accepted](bugs/loss_marker_does_not_cover_event_manifest.md)
- [A member refused a target whose loss its peers had accepted](bugs/loss_marker_does_not_cover_former_target.md)
- [One lost prefix was counted at each Open](bugs/lost_commit_is_counted_at_each_open.md)
- [A server can be declared lost wrongly (open)](bugs/lost_declaration_can_be_wrong.md)
- [`cluster remove` exits with 3 after it has removed the server (open)](bugs/lost_etcd_reply_fails_removal.md)
- [A truck without a group keeps a rollout that the servers have lost](bugs/lost_fleet_rollout_stays_applied.md)
- [A lost object blocked the replacement of a dead server](bugs/lost_object_blocks_replacement.md)
- [A server counted one lost object several times](bugs/lost_object_is_counted_twice.md)
- [Removed versions that the archive had lost delayed the scrub](bugs/lost_removals_delay_archive_scrub.md)
- [A manifest that the scrub had replaced blocks a complete move](bugs/lost_written_manifest_blocks_complete_move.md)
- [A low priority took half of a link that a higher one had claimed](bugs/low_priority_takes_half_of_claimed_link.md)
- [A quota below the month's usage was rolled back](bugs/lower_quota_rolls_back.md)
- [The export of many versions of one name stalled the cluster](bugs/many_versions_of_one_name_stall_cluster.md)
- [A type error in the cluster map names no server or key](bugs/map_error_omits_server_and_key.md)
- [The backup of a deleted log missed writes through a mapping](bugs/mapped_deleted_log_loses_lines_at_clean_stop.md)
- [The largest progress_timeout expired at once](bugs/maximum_progress_timeout_fails_at_once.md)
- [A member without exported files made the cluster accept a mistyped prefix](bugs/member_without_exports_admits_wrong_prefix.md)
- [A member without exported files or a former location claimed a mistyped prefix](bugs/member_without_exports_claims_wrong_prefix.md)
- [A merged map made a destroyed server a member again](bugs/merged_map_revives_destroyed_server.md)
- [min_free_space deleted files before a new state had its orders](bugs/min_free_space_deletes_before_orders.md)
- [min_free_space deleted 20 times too many small files](bugs/min_free_space_deletes_too_much.md)
- [min_free_space skipped the oldest logs](bugs/min_free_space_skips_oldest_logs.md)
- [A server that refused every upload and query was ready](bugs/minority_server_stays_ready.md)
- [A mismatched copy was dropped before the whole object was checked](bugs/mismatched_copy_is_dropped_unchecked.md)
- [With `evict = false`, an intact object never replaced a mismatched copy](bugs/mismatched_copy_stays_without_eviction.md)
- [The console calls a request for a deleted file done](bugs/missing_file_is_done.md)
- [A missing object of a moved archive was unavailable for good](bugs/missing_object_of_moved_archive_is_unavailable.md)
- [Open: an unmounted mount point that contains `.haul` passes for the archive](bugs/mount_point_with_marker_denies_files.md)
- [A move after a reload verified the former archive](bugs/move_after_reload_verifies_former_archive.md)
- [A move keeps the hash list of an erased file](bugs/move_keeps_hash_list_of_erased_file.md)
- [A move to another service accepted an outdated copy of the archive](bugs/move_to_other_service_accepts_outdated_copy.md)
- [A rolling move with an upgrade or a replaced disk can accept an outdated copy of the archive](bugs/move_without_written_manifest_accepts_outdated_copy.md)
- [An archive copied to the data directory's device cannot be read](bugs/moved_archive_is_unreadable.md)
- [`ignore = ["*", "!*.mp4"]` skips subdirectories](bugs/negated_ignore_pattern_skips_directories.md)
- [A new agent uploaded despite a conflict](bugs/new_agent_uploads_despite_conflict.md)
- [A new state uploaded files before its configuration had arrived](bugs/new_state_uploads_before_configuration.md)
- [A new truck ignored its group](bugs/new_truck_ignores_group_configuration.md)
- [On saturated processors, a new truck's urgent file takes 3 s](bugs/new_truck_waits_on_saturated_processors.md)
- [After a restore, only a replica could configure a truck with a postdated configuration](bugs/non_replica_cannot_configure_truck.md)
- [A numbered log was not captured for a minute](bugs/numbered_log_is_not_captured.md)
- [A log with a numbered name was taken for the copy of another](bugs/numbered_log_is_saved_under_other_name.md)
- [After a restart, a numbered log continued another](bugs/numbered_log_takes_other_name_after_restart.md)
- [The object check of a saved file delayed the later files of a send (open)](bugs/object_check_blocks_new_file.md)
- [An obsolete copy delayed the one that the receiver awaited](bugs/obsolete_copy_delays_the_blocking_one.md)
- [Backups in the state directory outlived their saved log](bugs/obsolete_overflow_backup_deletes_unsaved_files.md)
- [An offline truck applied two configurations in reverse](bugs/offline_truck_applies_orders_in_reverse.md)
- [An offline truck with an unset clock deletes its newest clips](bugs/offline_truck_deletes_newest_undated_files.md)
- [Offline trucks take the time slices](bugs/offline_trucks_starve_running_upload.md)
- [A backup from release 0.1 skipped that release's later manifests](bugs/old_backup_skips_old_manifests.md)
- [Commands of release 0.1 reported saved files as absent](bugs/old_client_gets_not_found.md)
- [Old hosts denied newer files while the archive was down](bugs/old_hosts_deny_files_during_archive_outage.md)
- [A cluster that returned to its old hosts denied newer files](bugs/old_hosts_deny_saved_files.md)
- [Old hosts lost a file that was sent again while the archive was down](bugs/old_hosts_lose_file_sent_again.md)
- [Old hosts skipped a drained server's manifest after one fast clock](bugs/old_hosts_miss_removal_after_fast_clock.md)
- [Old hosts return stale versions while the archive is down](bugs/old_hosts_return_stale_versions.md)
- [The first range of a large object of an earlier release waits for all of it (open)](bugs/old_object_delays_first_range.md)
- [A server of release 0.2.0 disabled the check before a removal](bugs/old_release_disables_removal_check.md)
- [A protected log's copy in another directory was deleted](bugs/olddir_copy_is_deleted_as_expendable.md)
- [A followed log ignored a new on_request rule](bugs/on_request_ignored_for_followed_log.md)
- [`agent --once` abandoned a growing log that had left the spool](bugs/once_abandons_growing_log_outside_spool.md)
- [agent --once with new state ignores the fleet's configuration](bugs/once_ignores_fleet_configuration.md)
- [--once never completed a log behind an open one](bugs/once_never_completes_log_behind_open_log.md)
- [`agent --once` did not exit while a followed log grew](bugs/once_never_exits_with_growing_log.md)
- [agent --once never uploaded if only its control connection failed](bugs/once_never_uploads_without_control_connection.md)
- [agent --once saved closed logs under their rotated names](bugs/once_renames_closed_logs.md)
- [One fast clock of three dated uploads ahead](bugs/one_fast_clock_postdates_file.md)
- [One fast peer clock overrode a correct entry server](bugs/one_fast_peer_clock_postdates_completions.md)
- [One rejection among 20 trucks stopped a rollout](bugs/one_rejection_stops_rollout.md)
- [One server's slow boot postponed erasure in the whole cluster](bugs/one_slow_boot_blocks_erasure.md)
- [Without a quota, one truck could stop all others](bugs/one_truck_fills_a_disk.md)
- [One server with an outdated prefix suspended the cluster](bugs/one_wrong_prefix_suspends_cluster.md)
- [An outage at the end of a rollout restored the old configuration](bugs/outage_after_rollout_restores_old_configuration.md)
- [Servers that did not answer for 30 s kept a good configuration from a truck](bugs/outage_rolls_back_good_configuration.md)
- [An outage silenced a truck with an exhausted quota](bugs/outage_silences_exhausted_truck.md)
- [An outage during their delivery separates two configurations](bugs/outage_splits_configurations.md)
- [A rebuild stalls on a root whose segments are deleted](bugs/outdated_root_stalls_rebuild.md)
- [`get --output-dir` overwrites another version](bugs/output_directory_overwrites_other_version.md)
- [A backup without space in the spool was discarded or never uploaded](bugs/overflow_copy_discards_backup.md)
- [A log that lost its name lost its rule](bugs/overtaken_log_becomes_expendable.md)
- [An overtaken upload failed during an outage of less than 60 s](bugs/overtaken_upload_fails_during_outage.md)
- [A temporary copy is uploaded before its rename on exFAT](bugs/part_file_is_uploaded_on_exfat.md)
- [A temporary copy with an old date was uploaded before its rename](bugs/part_file_with_old_time_is_uploaded.md)
- [`get --partial` guessed the order of versions from release 0.1](bugs/partial_from_old_release_is_not_newest.md)
- [`get --partial` returned an abandoned file](bugs/partial_get_returns_abandoned_file.md)
- [A partition during a migration ended the handoff before its files were copied](bugs/partition_ends_handoff_without_copies.md)
- [Patterns and holds tell composed from decomposed accents](bugs/pattern_misses_decomposed_accent.md)
- [Pauses of more than 2 s after a link's rate collapses (partly fixed)](bugs/pause_after_rate_collapse.md)
- [Uploads still pause for more than 2 s in about 1 schedule of 1,100 (open)](bugs/pause_attempts_without_gain.md)
- [Three causes of pauses above 2 s, among them that of seed 1044](bugs/pause_behind_long_records.md)
- [A stream paused in one direction while its receipts waited in the other](bugs/pause_while_receipts_are_late.md)
- [A paused server's old listing hides those after a truck's snapshot](bugs/paused_server_hides_snapshot.md)
- [A slow reader failed a stream](bugs/pipe_fails_with_slow_reader.md)
- [`haul log` does not end a part after an hour without a further line (open)](bugs/piped_log_is_not_rotated_by_age.md)
- [`haul log` drops a program's last lines](bugs/piped_log_loses_shutdown_lines.md)
- [Without a lease, each line of `haul log` saves the whole log again (open)](bugs/piped_log_repeats_without_lease.md)
- [A plaintext close succeeds on a proxy's acknowledgement (open)](bugs/plaintext_close_trusts_proxy.md)
- [A plaintext stream delivers any rewrite after fallback (open)](bugs/plaintext_delivers_rewrite_after_fallback.md)
- [A plaintext stream delivers a rewrite that keeps the checksum (open)](bugs/plaintext_delivers_swapped_words.md)
- [A plaintext stream cannot outlive its path after a fallback (open)](bugs/plaintext_fallback_dies_with_path.md)
- [A plaintext listener waited for ever after losing its client](bugs/plaintext_listener_outlives_lost_client.md)
- [A plaintext listener delivered repeated bytes of a Linux opener](bugs/plaintext_listener_repeats_bytes.md)
- [A plaintext listener still repeated the bytes of a steady writer](bugs/plaintext_listener_repeats_bytes_of_steady_writer.md)
- [A plaintext pipe failed if its faster link had a proxy](bugs/plaintext_pipe_fails_with_one_proxied_link.md)
- [A plaintext sender succeeded against a TLS listener](bugs/plaintext_pipe_to_tls_peer_succeeds.md)
- [A plaintext stream that repeated its first bytes failed behind a DSS stripper](bugs/plaintext_repetition_fails_stream.md)
- [One equal byte failed a slow plaintext stream behind a DSS stripper](bugs/plaintext_stream_fails_on_one_equal_byte.md)
- [A plaintext stream misses P2 in about 1 schedule of 150 (open)](bugs/plaintext_stream_pauses.md)
- [A write stayed blocked after a reset](bugs/plaintext_write_hangs_after_reset.md)
- [Under jitter, an upload takes most of a cell with a policer or a short queue (partly fixed)](bugs/policer_under_jitter.md)
- [The policy checker dated a tombstone too late](bugs/policy_checker_dates_tombstone_late.md)
- [One postdated certificate blocked every renewal](bugs/postdated_certificate_blocks_fleet_renewal.md)
- [A power loss dropped an entry of access.log](bugs/power_loss_drops_access_log_entry.md)
- [A power loss at the start of an upload lowered a link's count](bugs/power_loss_lowers_link_count.md)
- [After a power loss, an empty file became the latest version](bugs/power_loss_makes_empty_file_latest.md)
- [The backup of a preallocated log lacks its later lines](bugs/preallocated_log_has_stale_backup.md)
- [A rebuild from the prescribed copy of a running archive denies exported files](bugs/prescribed_archive_copy_loses_files.md)
- [A return to an earlier copy of the data directories passed for a restart](bugs/previous_data_directory_denies_saved_files.md)
- [A protected log was deleted as expendable](bugs/protected_log_is_deleted_as_expendable.md)
- [A file in a directory named `.haul-removing` is saved under its parent](bugs/quarantine_directory_changes_path.md)
- [A log in quarantine hides its own rotated copies](bugs/quarantined_log_hides_copies.md)
- [A change of reset_day reset a quota](bugs/quota_resets_when_reset_day_changes.md)
- [A restart reset a quota that had a remote reset_day](bugs/quota_resets_with_remote_reset_day.md)
- [Wrong clocks and changes of reset_day reset a quota](bugs/quota_resets_with_slow_clock.md)
- [A link sent more than its `rate_limit` (open)](bugs/rate_limit_ignores_acks.md)
- [A read of a lost object gave up on a replica that was running](bugs/read_gives_up_on_returning_replica.md)
- [A read-only file system failed every read](bugs/read_only_file_system_fails_reads.md)
- [An unwritable state prevented a rollback](bugs/read_only_state_blocks_rollback.md)
- [A ready server refused a read after a restart of the cluster](bugs/ready_server_refuses_read_after_restart.md)
- [After a corrected prefix, a reboot stopped all uploads](bugs/reboot_after_prefix_correction_stops_uploads.md)
- [An upgraded cluster that reboots before its first checkpoint refuses its own catalog](bugs/reboot_before_first_checkpoint_stops_queries.md)
- [After a reboot of all servers during an archive outage, running agents wait (open)](bugs/reboot_during_archive_outage_stops_agents.md)
- [After a rebuild, a saved file whose chunks were all in the archive was absent](bugs/rebuild_denies_file_in_chunks.md)
- [A rebuild withdrew the configurations of groups](bugs/rebuild_drops_group_configuration.md)
- [A rebuild drops an event that release 0.1 had not delivered](bugs/rebuild_drops_migrated_event.md)
- [A rebuild from the archive forgets the steps of the clock](bugs/rebuild_forgets_clock_steps.md)
- [A rebuild admitted revoked holders again](bugs/rebuild_forgets_revocation.md)
- [A rebuild from a copy of the running archive lost all holds](bugs/rebuild_from_archive_backup_loses_holds.md)
- [After a rebuild, `erase` leaves an object whose manifest was not written](bugs/rebuild_hides_object_from_erasure.md)
- [A rebuild loses a file that was sent again to old hosts](bugs/rebuild_loses_file_sent_again_to_old_hosts.md)
- [After a rebuild, a cursor prints completions again](bugs/rebuild_makes_cursor_repeat_completions.md)
- [`rebuild_index` on a backup from release 0.1 dropped its undelivered events](bugs/rebuild_on_old_backup_drops_event.md)
- [A rebuild with a new id in the map denied every file](bugs/rebuild_with_map_cluster_id_denies_files.md)
- [At the peak of the receive memory, another truck's upload is slow](bugs/receive_memory_peak_slows_other_truck.md)
- [The listings of a truck that returned to a recent snapshot were discarded](bugs/recent_snapshot_discards_listings.md)
- [The reports of a truck that returned to a recent snapshot were discarded](bugs/recent_snapshot_discards_reports.md)
- [A restart dropped logs that systemd had kept](bugs/recovery_drops_inherited_logs.md)
- [A reused log file ranked below its predecessor](bugs/recycled_log_makes_older_content_latest.md)
- [After a restore, a refresh returned a stale listing](bugs/refresh_returns_stale_listing_after_restore.md)
- [After a restore, a refresh of an unchanged spool times out](bugs/refresh_times_out_after_restore.md)
- [A refused erasure split a held log](bugs/refused_erasure_splits_held_log.md)
- [A refused log blocked all later logs of its name](bugs/refused_log_blocks_later_logs.md)
- [A refused read of an old manifest passed for cold storage](bugs/refused_manifest_counts_as_cold.md)
- [A server that had refused its export target declared objects lost there](bugs/refused_target_marks_objects_lost.md)
- [A log that regained its size within one poll was not uploaded](bugs/regrown_log_is_not_uploaded.md)
- [One truck's rejected events stopped every takeover](bugs/rejected_events_block_takeover.md)
- [A conflicting local edit discarded the fleet's configuration](bugs/reload_drops_fleet_configuration.md)
- [A reload during a header update fails the request for an intact log](bugs/reload_fails_request_for_intact_log.md)
- [A reload discarded the unsent bytes of a deleted log](bugs/reload_loses_rotated_log.md)
- [After a reload, a hard link was saved under its log's name](bugs/reload_saves_hard_link_under_log_name.md)
- [A scrub that was disabled during a read stayed off](bugs/reload_stops_scrub.md)
- [`cluster remove` accepted the last holder of bytes that two replicas had damaged](bugs/removal_accepts_holder_of_damaged_copies.md)
- [`cluster remove` accepted the holder of a skipped only copy](bugs/removal_accepts_holder_of_skipped_prefix.md)
- [A removal kept the checksum list of an interrupted export](bugs/removal_keeps_checksum_list.md)
- [Removing a former holder with an empty disk makes a prefix unreadable (open)](bugs/removal_of_emptied_holder_hides_prefix.md)
- [The removal of a server of 0.2.0 can wait for itself](bugs/removal_of_old_server_waits_for_itself.md)
- [A removal during the scrub counted as a loss](bugs/removal_raises_lost_object_alert.md)
- [A `get` during a removal reports a lost object](bugs/removal_reads_as_lost_object.md)
- [A removal soon after a finished export was purged repeatedly](bugs/removal_repeats_purge_of_finished_export.md)
- [A removal succeeded without deleting, once a new attempt had opened](bugs/removal_succeeds_after_new_attempt.md)
- [Tombstones that freed nothing exhausted the reserve](bugs/removals_without_copy_exhaust_reserve.md)
- [A removal deleted an object that two clusters shared under release 0.1](bugs/remove_deletes_migrated_object_of_other_cluster.md)
- [A removal deleted the prefix of another name](bugs/remove_deletes_prefix_of_other_name.md)
- [A removal during a rolling move let every server accept an outdated copy](bugs/remove_during_move_loses_file.md)
- [No evicted version could be removed after the archive had moved to a plain directory](bugs/remove_fails_after_archive_move.md)
- [A removal left a noncurrent object while versioning was suspended](bugs/remove_leaves_version_in_suspended_bucket.md)
- [A member with a mistyped prefix confirmed a removal that deleted nothing](bugs/remove_on_wrong_prefix_leaves_object.md)
- [A removal succeeded on an unmounted archive](bugs/remove_succeeds_on_unmounted_archive.md)
- [The last report of a removed replica blocked a removal](bugs/removed_replica_report_blocks_removal.md)
- [Removed servers outvoted the members' clocks](bugs/removed_servers_outvote_correct_clocks.md)
- [A removed stream returned from a replica that had missed the tombstone](bugs/removed_stream_returns_from_stale_replica.md)
- [An object remained after a successful removal](bugs/removed_version_keeps_object.md)
- [A rename or deletion just after a truncation discarded the backup](bugs/rename_after_truncation_discards_backup.md)
- [A renamed agent uploads before its group's configuration arrives](bugs/renamed_agent_uploads_before_its_group.md)
- [A renamed truck kept its previous name's configuration](bugs/renamed_truck_keeps_configuration.md)
- [A renamed agent's file was not the latest version](bugs/renamed_truck_reuses_epoch.md)
- [A revoked key stayed valid under another name](bugs/renewal_certifies_key_revoked_under_other_name.md)
- [A renewal hid a truck that lacked the new authority](bugs/renewal_hides_truck_without_new_authority.md)
- [A renewal that extended nothing was reported as done](bugs/renewal_ignores_expiring_authority.md)
- [`fleet renew` did not name a forgotten truck that had expired](bugs/renewal_omits_expired_parked_truck.md)
- [`fleet renew` omitted a truck that a restored CA directory lacked](bugs/renewal_omits_truck_unknown_to_authority.md)
- [`fleet renew` did not name a truck without the new authority](bugs/renewal_omits_truck_without_new_authority.md)
- [`fleet renew` skipped a truck whose spare key was revoked](bugs/renewal_skips_truck_with_revoked_spare_key.md)
- [A renewal by the previous authority undid a rotation](bugs/renewal_undoes_rotation.md)
- [A stream that reopened during a read-back failed](bugs/reopened_stream_misses_read_back_progress.md)
- [A new replica copied the uncommitted side of a fork](bugs/repair_copies_uncommitted_fork.md)
- [A repeated `cluster remove` failed](bugs/repeated_cluster_remove_fails.md)
- [A download never ends once a name is also a directory](bugs/repeated_download_fails_on_earlier_file.md)
- [Six failed erasures ended a stream](bugs/repeated_fences_end_stream_upload.md)
- [A repeated group configuration was not delivered](bugs/repeated_group_configuration_is_not_delivered.md)
- [A repeated purge deleted a file that other hosts had saved later](bugs/repeated_purge_deletes_file_of_other_hosts.md)
- [A repeated send read an evicted object ten times](bugs/repeated_send_rereads_object.md)
- [A repeated `cluster add` ignored `--replace-lost`](bugs/replace_lost_is_ignored.md)
- [Entries were lost after access.log was replaced](bugs/replaced_access_log_loses_entries.md)
- [Replaced servers blocked readiness](bugs/replaced_servers_block_readiness.md)
- [A single server's rules erased a cluster's files](bugs/replacement_brings_trial_retention_rules.md)
- [A rolling replacement forgot silent trucks](bugs/replacement_forgets_silent_trucks.md)
- [Open: replacements without `[export]` form a new cluster](bugs/replacement_without_export_denies_files.md)
- [After a restart, a request covered a later file](bugs/request_counts_later_file_after_restart.md)
- [A request fails although it has saved every file of a renamed directory (open)](bugs/request_counts_moved_file_twice.md)
- [A request counts an open recording twice after the rename of its directory](bugs/request_counts_moved_open_file_twice.md)
- [A request counts another file for a lost one](bugs/request_counts_other_file_for_lost_one.md)
- [A request dropped an open recording](bugs/request_drops_open_recording.md)
- [A request fails although a compressed copy of its log is saved](bugs/request_fails_despite_compressed_copy.md)
- [A request fails for an open file that was idle for an hour](bugs/request_fails_for_idle_open_file.md)
- [A request fails for a hard link of an open recording](bugs/request_fails_for_link_of_open_file.md)
- [The console requests a later recording under a reused name](bugs/request_fetches_other_recording.md)
- [A request for a growing log never ended](bugs/request_for_growing_log_never_ends.md)
- [A request answered "no match" for a temporary file](bugs/request_ignores_temporary_file.md)
- [A request answered "no match" for an unreadable directory](bugs/request_ignores_unreadable_directory.md)
- [`fleet requests` omitted a confirmed request](bugs/request_list_omits_confirmed_request.md)
- [A request loses a recording that is renamed at its end (open)](bugs/request_loses_renamed_recording.md)
- [An open request also matched the logs that started after `copytruncate`](bugs/request_matches_logs_after_copytruncate.md)
- [`request --since` misses a file that is dated 1970](bugs/request_misses_file_of_unset_clock.md)
- [A request succeeded without a log's last lines](bugs/request_misses_last_log_lines.md)
- [A request missed a log after copytruncate](bugs/request_misses_log_after_copytruncate.md)
- [An escaped pattern matched a second file](bugs/request_pattern_matches_escaped_name.md)
- [A request counted the next generation of a regrown log](bugs/request_reports_lost_log_as_saved.md)
- [A request succeeds with a later recording](bugs/request_saves_overwritten_recording.md)
- [A request selected the generation that follows a truncation](bugs/request_selects_next_generation.md)
- [A request by time sends the whole undated backlog over a metered link](bugs/request_selects_undated_backlog.md)
- [A request trusted the offset of an erased log](bugs/request_trusts_erased_log.md)
- [A request trusted an offset from before a restore](bugs/request_trusts_offset_from_before_restore.md)
- [A request uploads a later file under a slow clock](bugs/request_uploads_later_file.md)
- [A file named `.haul-removing-NAME` was saved as `NAME`](bugs/reserved_prefix_changes_name.md)
- [After a reset, the pool discarded the handshake that was about to replace the connection](bugs/reset_discards_the_replacement.md)
- [limits.memory omits connections and open uploads](bugs/resident_memory_exceeds_limit.md)
- [Two prefixes filled a disk, and neither upload could finish](bugs/restart_blocks_uploads_permanently.md)
- [A restart completes a deleted log that is still being written](bugs/restart_completes_open_deleted_log.md)
- [A restart during a pending archive check suspended the whole cluster](bugs/restart_during_archive_check_suspends_cluster.md)
- [A member that restarts while its peers use another target takes their objects for lost](bugs/restart_during_move_reports_loss.md)
- [A restart during a long object check failed a repeated send](bugs/restart_during_object_check_fails_send.md)
- [A restart forgot a route with a long round trip](bugs/restart_forgets_slow_route.md)
- [A log that was moved out of the spool stayed partial after a restart](bugs/restart_loses_moved_log.md)
- [After a restart, a backup is published despite a copy in the spool](bugs/restart_publishes_backup_despite_copy.md)
- [A restart uploaded the backup of a log that it also continued](bugs/restart_uploads_backup_of_continued_log.md)
- [Uploads that were refused during a rebuild blocked their truck for good](bugs/restart_with_archive_blocks_truck_permanently.md)
- [A restart ended running uploads while the server read the manifests](bugs/restart_with_archive_ends_stream_upload.md)
- [A restart beside a dead replica stops running agents while etcd is down](bugs/restart_without_etcd_stops_agents.md)
- [One log's order check stopped all files of an agent](bugs/restarted_agent_saves_nothing_in_outage.md)
- [Ready servers denied files that restored disks had](bugs/restore_after_growth_denies_files.md)
- [With an archive, a restore across a handoff denies unexported files](bugs/restore_after_growth_denies_unexported_files.md)
- [A restore across growth lost all holds](bugs/restore_after_growth_loses_holds.md)
- [A restored CA directory does not revoke a later key (open)](bugs/restored_authority_revokes_no_later_key.md)
- [A restored CA directory did not revoke later renewals](bugs/restored_authority_revokes_no_renewal.md)
- [A restored backup ignored the rule of its log](bugs/restored_backup_ignores_link_rule.md)
- [The restored backup of a moved log lost the rule of its path](bugs/restored_backup_of_moved_log_loses_its_rule.md)
- [A cluster on backups ignored the newer manifests](bugs/restored_cluster_denies_saved_files.md)
- [Restored disks ignore a root that follows the copied checkpoints](bugs/restored_disks_ignore_later_root.md)
- [After a restore, a truck ignored configurations, and was shown as applied (open)](bugs/restored_server_cannot_configure_truck.md)
- [A server on a backup denied saved files](bugs/restored_server_denies_saved_files.md)
- [A restored server did not get an idle log again (open)](bugs/restored_server_lacks_idle_log.md)
- [A server on a backup reused ordinals while the archive was down](bugs/restored_server_loses_new_upload.md)
- [Restored servers take orders from a revoked operator while the archive is unavailable](bugs/restored_server_serves_revoked_operator.md)
- [A restored server showed an unknown configuration as applied](bugs/restored_server_shows_unknown_configuration_as_applied.md)
- [An upload reopened below its committed offset](bugs/resume_below_committed_offset.md)
- [Resumed upload leaves a hold](bugs/resumed_upload_leaves_hold.md)
- [A resumed upload waited for its deadline while two replicas were down](bugs/resumed_upload_stalls_in_outage.md)
- [A saved log that could not be deleted became the latest version after a kill (a duplicate is open)](bugs/retained_log_becomes_latest_after_kill.md)
- [Bytes appended to a saved log that could not be deleted are lost](bugs/retained_log_is_not_watched.md)
- [Retained logs beyond 1,024 lost lines](bugs/retained_logs_beyond_limit_lose_lines.md)
- [Retention exception misses its path](bugs/retention_exception_misses_its_path.md)
- [Retention misses rotated piped log](bugs/retention_misses_rotated_piped_log.md)
- [The deletion of one rotated log stalled a server](bugs/retention_of_one_log_stalls_server.md)
- [The expiry of many versions of one name exhausted the memory](bugs/retention_of_one_name_exhausts_memory.md)
- [Retention pattern splits characters](bugs/retention_pattern_splits_characters.md)
- [A returning former holder ended the handoff of the other copy](bugs/returning_holder_hides_other_copy.md)
- [Returning servers undid a hold and a removal](bugs/returning_servers_undo_hold_and_removal.md)
- [A host with another installation's marker blocked `list` on every server](bugs/reused_host_blocks_list_on_every_server.md)
- [A reused upload id replaces a cataloged version's Seal](bugs/reused_id_replaces_cataloged_seal.md)
- [A wrong forward step that a reboot reverted exempts files from erasure](bugs/reverted_clock_step_blocks_erasure.md)
- [Three kinds of clock steps still gave wrong ages](bugs/reverted_clock_step_postpones_deadline.md)
- [Three checks that changed before 0.2.0](bugs/review_of_changed_checks.md)
- [A revocation missed a renewal by the previous authority](bugs/revocation_misses_renewal_during_rotation.md)
- [A list on a removed server revoked nothing elsewhere](bugs/revocation_stays_on_removed_server.md)
- [A revoked operator kept downloading](bugs/revoked_operator_keeps_downloading.md)
- [A revoked truck saved files on two replicas that were cut off](bugs/revoked_truck_saves_on_two_cut_off_replicas.md)
- [A revoked truck saved a file through a partitioned server](bugs/revoked_truck_saves_through_partition.md)
- [A rollback was stuck after the first checkpoint](bugs/rollback_is_stuck_after_checkpoint.md)
- [The manual's rollback ended the later holds](bugs/rollback_omits_later_holds.md)
- [A rolling move during uploads accepted an outdated copy of the archive](bugs/rolling_move_accepts_outdated_copy.md)
- [A rolling restart ended the uploads of streams](bugs/rolling_restart_ends_stream_uploads.md)
- [A rollout kept the keys of the file that it replaces](bugs/rollout_keeps_keys_of_replaced_file.md)
- [Another group's failure stopped a rollout](bugs/rollout_stops_for_other_group.md)
- [A rotated log was deleted with unsaved bytes](bugs/rotated_log_is_deleted_with_unsaved_bytes.md)
- [A log that a power loss returns to its earlier generation ranks below the lost generation](bugs/rotated_log_is_not_its_latest_version.md)
- [`fleet renew` did not name a forgotten truck during a rotation](bugs/rotation_omits_forgotten_truck.md)
- [Rotating a log that is updated in place uploads a needless backup](bugs/rotation_publishes_backup_of_updated_log.md)
- [On a very thin link, a round of turns exceeds the deadline](bugs/round_exceeds_deadline_on_thin_link.md)
- [An upgrade deletes a file that was sent again in the second of its earlier completion](bugs/same_second_removal_deletes_resent_file.md)
- [Saturated links committed 1% of their capacity](bugs/saturated_links_commit_little.md)
- [Fast trucks collapse the throughput of a saturated server link](bugs/saturated_server_link_collapses_throughput.md)
- [A saved file that is sent again opens at offset 0 beside a full replica](bugs/saved_file_opens_at_zero_beside_full_replica.md)
- [A saved and evicted file reopened at offset 0](bugs/saved_file_reopens_at_zero.md)
- [A saved on_request file stayed in the spool](bugs/saved_file_stays_after_its_request.md)
- [A saved log stayed on a full disk](bugs/saved_log_is_not_deleted_on_full_disk.md)
- [A request whose files were all saved reported a missing one](bugs/saved_request_reports_missing_file.md)
- [The console downloads the neighbouring clip](bugs/saved_rows_move.md)
- [The scrub exceeded `scrub_rate` after every ETag had changed](bugs/scrub_ignores_rate_after_bucket_copy.md)
- [The scrub compared only the size of an object from release 0.1](bugs/scrub_misses_altered_migrated_object.md)
- [`archive verify` passed an object with altered bytes and an unchanged ETag](bugs/scrub_misses_corrupt_object.md)
- [A crash of SeaweedFS lost evicted files](bugs/seaweedfs_crash_loses_evicted_files.md)
- [On a versioned SeaweedFS bucket, `erase` left objects](bugs/seaweedfs_erase_leaves_objects.md)
- [On a versioned SeaweedFS bucket, `erase` left the objects below `x.versions/`](bugs/seaweedfs_erase_leaves_unlisted_objects.md)
- [Two SeaweedFS instances of the tests joined each other](bugs/seaweedfs_instances_share_sockets.md)
- [On SeaweedFS, `erase --dry-run` called every unlocked object's lock unknown](bugs/seaweedfs_lock_is_unknown.md)
- [On SeaweedFS, the lock of an object below `x.versions/` is not seen](bugs/seaweedfs_lock_of_unlisted_object.md)
- [On a versioned SeaweedFS bucket, some long names were never exported](bugs/seaweedfs_long_name_blocks_export.md)
- [On SeaweedFS, directory names stopped the scrub](bugs/seaweedfs_stops_scrub_silently.md)
- [On SeaweedFS, `archive verify` never ended](bugs/seaweedfs_verification_never_ends.md)
- [A second agent hid the first one's later files](bugs/second_agent_hides_later_files.md)
- [An earlier boot's clock step aged a temporary file](bugs/second_boot_clock_step_uploads_temporary_file.md)
- [An archive's second cluster did not recognize it](bugs/second_cluster_is_not_rebuilt.md)
- [The store that replaced a deleted one was refused at the next start](bugs/second_restart_refuses_new_directory.md)
- [A newer backup passed for a restart after an older one had been restored](bugs/second_restore_denies_saved_files.md)
- [A second upgrade deleted a file that was saved after a rollback](bugs/second_upgrade_deletes_file_saved_after_rollback.md)
- [A second upgrade applied the records of a trial that was rolled back](bugs/second_upgrade_revives_rolled_back_records.md)
- [One agent seed stalled after three of five servers were destroyed](bugs/seed_stalls_with_two_servers_left.md)
- [send hung on an unresponsive mount](bugs/send_hangs_on_blocked_read.md)
- [send hung with a closed standard input](bugs/send_hangs_with_closed_stdin.md)
- [send reported a file that was renamed during its upload as absent](bugs/send_reports_renamed_file_as_absent.md)
- [send saved a file of /proc as empty](bugs/send_saves_proc_file_as_empty.md)
- [send skipped a file named ++](bugs/send_skips_file_named_plus_plus.md)
- [send took a name in brackets for a list](bugs/send_splits_bracketed_name.md)
- [send succeeded for a file that changed and was then renamed](bugs/send_succeeds_for_changed_and_renamed_file.md)
- [send succeeded for a file that changed](bugs/send_succeeds_for_changed_file.md)
- [Removing a server readmitted the trucks that it had suspended](bugs/server_removal_ends_suspension.md)
- [A restart stopped a rollout](bugs/server_restart_stops_rollout.md)
- [A restarted single server exported nothing to a shared archive](bugs/shared_archive_stops_exports_after_restart.md)
- [A very short NAT timeout delays orders on a metered link (open)](bugs/short_nat_timeout_delays_orders.md)
- [A superseded certificate order stayed `rejected`](bugs/shorter_renewal_leaves_rejected_certificate.md)
- [`sign` certifies a revoked key that 0.2.0 issued after a backup](bugs/signing_restores_revoked_key_of_previous_release.md)
- [A link whose subflow could not rejoin was unused for 4 s](bugs/silent_subflow_that_cannot_rejoin.md)
- [agent --once never received its renewed certificate](bugs/single_run_agent_gets_no_certificate.md)
- [agent --once never fetched a first configuration](bugs/single_run_agent_ignores_configuration.md)
- [A new single server adopted a cluster's archive](bugs/single_server_takes_cluster_id.md)
- [A skipped only copy blocks the later replacement of a dead replica (open)](bugs/skipped_copy_blocks_later_replacement.md)
- [Skipped time inside an operation failed retention seeds](bugs/skipped_time_fails_retention_seeds.md)
- [One truck's slow backlog stopped the retries of others](bugs/slow_backlog_blocks_other_retries.md)
- [A slow clock hid a server's manifests from restored replicas](bugs/slow_clock_hides_manifest_from_restore.md)
- [A slow server that knew only one other clock backdated files](bugs/slow_clock_with_one_peer_backdates_file.md)
- [The test of slow connections timed out, and then checked no reset](bugs/slow_connection_test_times_out.md)
- [A slow disk made a rotated log expendable](bugs/slow_disk_makes_rotated_log_expendable.md)
- [A followed log left 14% of a long link idle](bugs/slow_log_leaves_long_link_idle.md)
- [A slow archive made `send` upload a saved file again (open)](bugs/slow_object_check_resends_saved_file.md)
- [Reads between servers expired while their replies were arriving](bugs/slow_peer_link_stops_repair.md)
- [A slow peer reopens an expired request during an upgrade](bugs/slow_peer_reopens_expired_request.md)
- [A server with a slow clock confirmed an expired request](bugs/slow_server_clock_drops_request.md)
- [One server's slow clock made new files old enough to erase](bugs/slow_server_clock_erases_new_files.md)
- [A slow truck could not replace a damaged extent](bugs/slow_truck_cannot_repair_extent.md)
- [Slow trucks collapse the throughput of saturated servers](bugs/slow_trucks_collapse_throughput.md)
- [Slow trucks throttle an idle server](bugs/slow_trucks_throttle_idle_server.md)
- [A cluster with a small memory limit collapses](bugs/small_memory_cluster_collapses.md)
- [After a truck returned to a snapshot, old reports outranked new ones](bugs/snapshot_rewinds_report_sequence.md)
- [A copied directory had a reserve without blocks](bugs/sparse_copy_loses_reserve.md)
- [A partial ACK in two parts stalled the recovery without SACK](bugs/split_partial_ack_stalls_recovery.md)
- [A replaced server never received spool listings](bugs/spool_listing_is_not_refilled.md)
- [A stale backup completed a preallocated log without its last writes](bugs/stale_backup_completes_preallocated_log.md)
- [The console denies a file that is later than its list](bugs/stale_list_denies_file.md)
- [The size of bytes on a replaced disk blocked a later replacement](bugs/stale_size_blocks_replacement.md)
- [A superseded record closed the only descriptor of a deleted log](bugs/stale_state_loses_deleted_log.md)
- [A stalled multipath connection took half of a slow link from its replacement](bugs/stalled_connection_competes_with_replacement.md)
- [Slow clients make other downloads fail](bugs/stalled_downloads_fail_other_downloads.md)
- [One truck's stalled events took every slot](bugs/stalled_events_block_other_trucks.md)
- [Stalled replicas made a saved file reopen at offset 0](bugs/stalled_replicas_reopen_saved_file_at_start.md)
- [A stalled truck still blocked the others at `concurrency = 2`](bugs/stalled_truck_blocks_exports_at_low_concurrency.md)
- [A stalled truck blocks large exports at a `concurrency` of 2 or 3](bugs/stalled_truck_blocks_low_concurrency.md)
- [One truck's stalled events delayed the others' retries](bugs/stalled_truck_blocks_other_retries.md)
- [One truck's stalled requests stopped every export](bugs/stalled_truck_stops_all_exports.md)
- [Several stalled trucks stopped all exports](bugs/stalled_trucks_stop_all_exports.md)
- [A replacement that had started without an archive never restored its index](bugs/start_without_export_hides_archive.md)
- [A starting server admitted a revoked operator](bugs/starting_server_admits_revoked_operator.md)
- [A starting server told older commands that there are no trucks](bugs/starting_server_denies_trucks_to_old_client.md)
- [On a starved host, the test of interface changes sees a second Open](bugs/starved_host_reopens_upload_in_interface_test.md)
- [Servers that were short of processor time committed nothing](bugs/starved_servers_commit_nothing.md)
- [The status hid a failed removal from a group](bugs/status_hides_failed_removal_of_group.md)
- [`haul status` hid a failing retention](bugs/status_hides_failing_retention.md)
- [`haul status` omitted a peer's failing retention](bugs/status_omits_failing_retention_of_peer.md)
- [The status gives only the id of a removed server of 0.2.0](bugs/status_omits_name_of_removed_old_server.md)
- [A piped upload failed when it moved to another server](bugs/stdin_upload_lost_on_server_change.md)
- [A forward clock step during an upgrade aged the files of 0.2.0](bugs/step_during_upgrade_erases_files.md)
- [A stolen truck key could exhaust its truck's version order](bugs/stolen_key_exhausts_version_order.md)
- [A stolen server key can revoke any certificate](bugs/stolen_server_key_revokes_certificates.md)
- [A stop before a pending search skips a rotated copy](bugs/stop_before_search_skips_copy.md)
- [A drained and stopped server of release 0.2.0 blocks a handoff](bugs/stopped_old_release_blocks_handoff.md)
- [A progressing stream failed after its link slowed](bugs/stream_fails_when_link_slows.md)
- [A reader never noticed a dead listener behind a proxy](bugs/stream_reader_hangs_behind_proxy.md)
- [`submit` deletes a file that is still being written if it gets no lease (open)](bugs/submit_deletes_open_file_without_lease.md)
- [`submit` fails on exFAT through FUSE](bugs/submit_fails_on_exfat.md)
- [`submit` from another file system loses the start of a recording](bugs/submit_loses_recording_start.md)
- [`submit` succeeds for a file that the agent cannot see (open)](bugs/submit_moves_file_out_of_agents_view.md)
- [`submit --wait` confirms a name that no server has](bugs/submit_of_followed_log_saves_other_name.md)
- [`submit --wait` succeeds for the segment that has replaced its file](bugs/submit_succeeds_for_next_segment.md)
- [After a restart, a suffixed log continued another](bugs/suffixed_log_takes_other_name.md)
- [A truck with newer credentials reported an old certificate order as rejected](bugs/superseded_certificate_order_stays_rejected.md)
- [A quota stayed exhausted after a suspend into the next month](bugs/suspend_keeps_quota_exhausted.md)
- [A suspended agent missed the copy of an empty log](bugs/suspended_agent_misses_copy_of_empty_log.md)
- [A swapped card blocked the completion of a log](bugs/swapped_card_blocks_log_completion.md)
- [Temporary refusals of membership changes exited with 2](bugs/temporary_membership_refusal_exits_usage.md)
- [Local clusters and system tests could not bind their ports](bugs/tests_collide_on_ports.md)
- [System tests read the log before it was written](bugs/tests_race_with_asynchronous_log.md)
- [A shifted date drops a submitted file's labels](bugs/time_shift_drops_labels.md)
- [A time slice ends after a few small files](bugs/time_slice_ends_after_few_small_files.md)
- [Files that are opened ahead extend a round beyond the deadline](bugs/time_slice_round_exceeds_deadline.md)
- [Time slices outlast a short overload](bugs/time_slices_outlast_short_overload.md)
- [A TLS stream pauses for more than 2 s in about 1 schedule of 4,000 (partly fixed)](bugs/tls_stream_pauses.md)
- [Three checks of the transport were changed after they had failed](bugs/transport_checks_were_weakened.md)
- [A truck's quota refused repair and handoff copies](bugs/truck_at_quota_blocks_drain.md)
- [Lists of trucks omitted what only silent servers knew](bugs/truck_list_omits_silent_servers.md)
- [A log that is truncated and rotated between two reads is not captured](bugs/truncated_and_rotated_log_is_not_captured.md)
- [The backup of a truncated expendable log displaced newer files](bugs/truncated_backup_displaces_expendable_file.md)
- [Backups of truncated logs fill the spool](bugs/truncated_backups_fill_spool.md)
- [A log without O_APPEND was not uploaded after copytruncate](bugs/truncation_without_append_stops_uploads.md)
- [Without space for a capture, a truncation loses uncommitted bytes (open)](bugs/truncation_without_space_loses_bytes.md)
- [Two server crashes halved a metered truck's heartbeat rate](bugs/two_crashes_look_like_nat_timeout.md)
- [Two dead servers stopped every truck after a power failure](bugs/two_dead_servers_stop_rebooted_cluster.md)
- [Two server restarts halved a metered truck's heartbeat rate](bugs/two_restarts_delay_order_after_server_hang.md)
- [The udp network ignored denied prefixes behind a NAT](bugs/udp_ignores_denied_prefix.md)
- [A log got no capture for 500 ms after space had returned](bugs/uncaptured_log_stays_partial.md)
- [An undeletable capture became the latest version](bugs/undeletable_capture_becomes_latest.md)
- [256 undelivered events block a further completion (open)](bugs/undelivered_events_block_completion.md)
- [A recovered server shed connections in the fleet benchmark (open)](bugs/unexplained_fleet_measurements.md)
- [The backup of a log without a record lost its rule](bugs/unidentified_log_loses_name_and_rule.md)
- [An unmount during an erasure left objects](bugs/unmount_during_erasure_leaves_objects.md)
- [An unmount during an export created a false archive](bugs/unmount_during_export_creates_false_archive.md)
- [A cluster created a new id in an empty mount point](bugs/unmounted_archive_hides_cluster_files.md)
- [A new host denied files while its archive was unmounted](bugs/unmounted_archive_is_not_rebuilt.md)
- [An empty mount point passed for an empty archive](bugs/unmounted_archive_loses_new_upload.md)
- [An unmounted disk shows the directory that was copied to it](bugs/unmounted_disk_shows_former_directory.md)
- [A log without a notification was not captured before the next scan](bugs/unnotified_log_is_not_captured.md)
- [Unread replies exceeded limits.memory](bugs/unread_replies_exceed_memory_limit.md)
- [The scrub forgot an unreadable object of a cataloged record](bugs/unreadable_cataloged_object_raises_no_alert.md)
- [The scrub only logged an object that it could not read](bugs/unreadable_object_raises_no_alert.md)
- [One unreadable object stopped the scrub](bugs/unreadable_object_stops_scrub.md)
- [A drain waited for an only copy that could not be read](bugs/unreadable_only_copy_blocks_handoff.md)
- [An unset clock makes the newest files the first to be deleted](bugs/unset_clock_deletes_newest_files.md)
- [A prefix from release 0.1.0 was returned unverified](bugs/unverified_prefix_of_release_0_1_0.md)
- [A log that was updated in place was uploaded again without bound](bugs/updated_log_is_uploaded_repeatedly.md)
- [The upgrade from 0.1 marked pending events as delivered](bugs/upgrade_drops_undelivered_events.md)
- [The upgrade from 0.1 merged another cluster's tombstones](bugs/upgrade_imports_removal_of_other_cluster.md)
- [After the upgrade, an earlier generation continued a log](bugs/upgrade_makes_older_log_latest.md)
- [After an upgrade, the verification requires kept objects that their owner has deleted](bugs/upgrade_requires_deleted_kept_object.md)
- [An upgrade on a backup of 0.2.1 brings a removed file back](bugs/upgrade_returns_removed_file.md)
- [A full archive stopped a server after the upgrade from 0.1](bugs/upgrade_with_full_archive_stops_service.md)
- [An upgraded agent kept its rejection of a new key](bugs/upgraded_agent_keeps_rejection.md)
- [Replacement servers with uploads, or without an answer from the archive, denied its files](bugs/upload_under_wrong_prefix_hides_archive.md)
- [After a failover to a slower link, an urgent file waited for queued bytes](bugs/urgent_file_waits_behind_backlog_after_failover.md)
- [An urgent file waited behind its own truck's throttled bytes](bugs/urgent_file_waits_behind_own_backlog.md)
- [Logs with a priority starved the other logs](bugs/urgent_logs_starve_other_logs.md)
- [`archive verify` neither repairs an unreadable object nor records its loss](bugs/verification_ignores_unreadable_object.md)
- [A move's verification ignored kept objects](bugs/verify_ignores_kept_objects.md)
- [A change of the voters and one lost disk can forget an epoch](bugs/voter_change_forgets_epoch.md)
- [A backup waited in `state_dir` behind an open file, and the status omitted it](bugs/waiting_backup_is_delayed_and_invisible.md)
- [A deleted log was completed without its backup, which was saved under another name](bugs/waiting_backup_loses_its_name.md)
- [A file without a permitted link is listed as uploading](bugs/waiting_file_is_uploading.md)
- [A log that waited for a link blocked an incident](bugs/waiting_log_blocks_incident_log.md)
- [A log that waited for a link blocked a later one](bugs/waiting_log_blocks_requested_log.md)
- [The truncation of a log with an updated header discarded its backup](bugs/waiting_log_discards_backup.md)
- [Waiting trucks missed their rounds](bugs/waiting_trucks_miss_their_rounds.md)
- [Records of delivered events exhausted the reserve](bugs/webhook_backlog_exhausts_reserve.md)
- [With a webhook, a handoff skipped the only copy of a saved file](bugs/webhook_lets_handoff_skip_only_copy.md)
- [A wider negation deletes files that release 0.3.0 ignored](bugs/wider_negation_deletes_ignored_files.md)
- [Wider pattern shortens the agent's `max_age`](bugs/wider_pattern_shortens_agent_max_age.md)
- [A working server that cannot reach etcd can be declared lost](bugs/working_server_is_declared_lost.md)
- [UploadWriter ignored cancel() during finish()](bugs/writer_ignores_cancel_during_finish.md)
- [Replacement servers that started with a wrong prefix hid the archive](bugs/wrong_prefix_hides_archive_from_cluster.md)
- [The error for a bucket in another region did not name that region](bugs/wrong_region_error_omits_region.md)
- [Zeros in a log publish a needless backup](bugs/zeros_publish_needless_backup.md)
