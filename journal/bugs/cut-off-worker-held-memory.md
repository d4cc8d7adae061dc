# A cut-off worker held a spooled query's memory

An independent review of the design (model-run) cut a worker off during an aggregation. The query finished on replicas, but the worker held its 27 MB for 9.7 s after `SPOOLED`.
On 300 machines, a cut-off rack made the release take up to 10.2 s. The promise is 5 s.

**Cause.** A coordinator abandons an attempt after 1 s of silence. Its release cannot arrive, so the worker ended the attempt only when the lease expired, after 10 s.

**Fix.** A worker that receives nothing from a coordinator for 3 s frees that coordinator's memory by itself. It discards retained outputs and fails every restartable attempt with `BUSY`,
as a preemption does. An attempt whose client has rows that another might not repeat stays, and spills until messages arrive again. A coordinator stops waiting for a suspected
worker's release 3.4 s after it has sent it. [The failure policy](../failure-policy.md#a-silent-coordinator) has the options.

| one run each, read from the worker's gauge | before the timeout | 4 s after the fault |
| --- | --- | --- |
| The review's aggregation, cut off | | 0, at 2.0 s after `SPOOLED`; `released_after_ms` was 4.4 s after it |
| A scan with an idle client, cut off or with a paused coordinator for 8 s | 6.8 MB | 0, and one retry |
| A partly read window of 1.2M rows, with a paused coordinator | 90 MB | 1.7 MB, and no retry |
| `CREATE TABLE AS`, cut off | 14 MB | 0 |

All of the last three ended with the right row count.

**Cost.** A coordinator that pauses for over 3 s now repeats its running attempts, a load's units included. It used to lose them only after 10 s.

**Limits.** An attempt that spills keeps its operators' small buffers and the [image of a running join](cut-off-worker-held-an-image.md), and keeps everything if the disk has no room. [Windows and joins](cut-off-worker-held-a-window.md) are swapped out.
Its query waits for that worker, so it is `SPOOLED` meanwhile only if a `LIMIT` ends it. A process that is itself stopped frees nothing until it runs, although its coordinator reports the release.

**Test.** `SilentCoordinatorTest`.
