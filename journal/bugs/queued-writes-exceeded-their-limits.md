# Queued writes failed late in an outage, and were refused late in an overload

**Found by** independent testing of admission (model-run). These were the costs of [the first fix](queued-writes-waited-without-a-bound.md).

**Causes.** A queued write began to wait for an outage only when a running one had failed. A new write was refused only when admitted ones had waited for two thirds of the limit, and by then the queue held several times as much.

**Fixes.** The queued writes of a table start once a running one waits for lost files or the lookup store, or the catalog has not answered for 8 s. A write is refused once admitted ones have waited for a sixth of the limit, if their
count and the interval between their starts exceed it. Each interval counts as at most 2 s, so that a stall or a reservation does not pass for a low rate.

| slowest response on separate processes, one run each | before | after |
| --- | --- | --- |
| 60 inserts without a quorum | 36 s | 24 s |
| 80 inserts with a paused lookup store | 34 s | 28 s |
| 80 inserts that need lost files | 34 s in the first fix's run | 17 s |
| Four times the capacity, with a limit of 12 s | 28 and 26 s | 17 s |

**Rejected.** Deferring writes like queries. It would also bound a burst, which is still admitted whole, but would refuse a pool of writers in any stall of 10 s. Waiting until the store is known to be down changed nothing:
that takes the timeouts of two workers, and these inserts used one at a time.

**Cost.** The queued writes of a table have threads during an outage that they survive.

**Tests.** `WriteContentionTest.queuedWritesStartBeforeAnOutageFailsTheRunningOnes` and `WriteQueueTest.aSteadyOverloadIsRefusedBeforeAWriteWaitsForMuchMoreThanTheLimit`.
