# Object stores other than a nearby MinIO

**Problem.** An operator's trial found six faults with real stores and uplinks. Each stood for a kind.

| Fault | Kind | Change |
|---|---|---|
| SeaweedFS 4.18 lists the `start-after` key of a versioned bucket, so reads stopped after a restart | Tests knew one store | That key is skipped. Every test with the `target` fixture also runs on SeaweedFS; it showed no further difference |
| Ceph 16 answers 412 to a quoted tag in `If-Match` | | After a 412 the request is repeated once without the quotes. Ceph itself was not run, only a stub with that behaviour |
| On 10 Mbit/s, four fifths of the exported bytes timed out | A deadline assumed a rate for each request | See below |
| A rotated `session_token_file` needed a restart | Secrets were read once | Every `_file` secret is read again: S3's every 10 s and after a refusal, the webhook's at most once a second while events are sent |
| An `endpoint` with the bucket's name gave `NoSuchKey` | Errors named no setting | A table from error codes to settings |
| An etcd URL with a final `/` gave status 301 | | The slash is removed |

**Tags.** Always omitting the quotes would be one request, but RFC 9110 requires them, and a strict store would then never repair an object.
Both forms are conditional, so the repeat is safe; a real conflict costs one more request.

**Throttling.** Five tries had 0.4 to 0.75 s of delays in all. For `SlowDown`, its relatives and status 429, the first delay is now 500 ms
in place of 50, which gives 3.75 to 7.5 s. Exports were always repeated without limit; this matters for `get` and `remove`. A client-side token
bucket was not built: the work queue's backoff already lowers the rate.

## Slow uplinks

150 files of 1 MB, a shared 10 Mbit/s, 80 s; single runs on a loaded host.

| Design | Sent | Exported | Connections |
|---|---|---|---|
| A deadline of 30 s plus the size at 64 KiB/s (0.2.1) | | a fifth, by the trial | |
| No total deadline (a request fails after 30 s below 1 KiB/s), and a window on unsent bytes | 98 MB | 0 | 156 |
| The same, with `TCP_NOTSENT_LOWAT` of 128 KiB and half the window | 98 MB | 86 MB | 31 |

The window admits a body above 64 KiB while the unsent bytes are below 8 MiB, or below half of what was sent in the last 5 s. So it does not limit a fast link.
Progress alone would waste nothing either, but all objects would complete together at the end, and manifests would get a hundredth of the uplink.

The wrong guess was that libcurl's read callback shows progress. The kernel's send buffer took 560 kB of each body at once, so every
new request looked fast and opened the window for the next. The last two changes were not measured separately.
A body without progress for 5 s does not count, so a stalled connection delays no other for longer. Waiting requests have no deadline of their
own, but the export's memory bounds their bytes. Downloads have no window.
