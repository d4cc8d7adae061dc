# Cold start

Problem: on a fresh cluster the first D1 on `small` took 1.6 to 3 s against 10 ms warm, and `steady` started with a backlog.
Class loading and linking also ran on the event loops, so heartbeats stalled and healthy workers were suspected. Figures are
from a shared machine.

| option | `cluster start` | first D1 on `small` | decision |
| --- | --- | --- | --- |
| Plan 600 synthetic queries before the coordinator is healthy | 17 to 20 s | 2.3 to 3.3 s | Removed: it warmed only the planner, for 30 CPU-seconds |
| Load the planner, then plan in the background until the first query | 6 s | 1.6 s | Kept; it is all that the nodes of a small local cluster do |
| Also run a private cluster in each node for 8 s (`JitWarmUp`) | 14 s | 0.29 s | Default, unless a node shares a machine and has fewer than 4 cores |
| The same for 14 s | 17 s | 0.37 s | The following queries were up to a third faster; not worth the wait |

Warming up on the real cluster would be simpler, but it would show in the metrics and caches that users read. An
ahead-of-time cache was not tried: it needs a training run in the first build.
