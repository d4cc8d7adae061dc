# Small changes waited behind batch work, and for a starting coordinator

**Found by** a review of the fault checkers (model-run). In `bench faults` with seven processes on three cores, changes took 5 s at the
median and up to 73 s.

**Where the time goes.** A Flight Recorder profile of one coordinator and one worker covered the first minute, without a fault. Dashboards
took 4 s then too. The seconds are sums over the coordinator's threads.

| a change waits for | seconds |
| --- | --- |
| The plans of its units | 85 |
| The catalog: its begin and its commit | 85 |
| Other changes of the same table | 68 |
| Replicas and their probes | 49 |

**Causes.**

1. A unit needed 3 ms of CPU, but was queued on the worker for 876 ms on average. It was batch work, and that class repays each slice with
   16 times its elapsed time. One export's slice of 294 ms so stopped all writes for 4.7 s.
2. After copying a file, a worker reported it to all coordinators, and waited 2 s for one that had bound its port but did not answer yet.

**Fixes.** Writes and background image builds whose inputs have at most one split's rows are a class of their own, with an eighth of the interactive weight.
They count toward the limit of batch threads, and become batch work after the CPU time at which an interactive query does. Making them interactive was rejected,
because a load of many small files would take half of the dashboards' share. A copy no longer waits for a coordinator whose first report is yet to be built.

**Result.** The units' mean queue time fell from 876 to 366 ms, and the longest wait from 4.7 to 1.7 s (one run each). The median append of that
minute did not improve (5.9 and 6.6 s): the machine is saturated, most of all by the compilers, and the other steps wait for the kernel. Changes
still exceed 15 s there. `StarvedWorkerWriteTest`, which is expected to fail, shows one remaining cause: no unit leaves a worker that responds but is starved.

**Why units stay.** That test blocks the worker's only execution thread. On separate processes, one of three workers shared its core with 30 and with 250 busy loops. A `DELETE`, an `UPDATE` and two `INSERT`s on 3 million rows
then took at most 3.4 s and 7.6 s, against 1.0 s without them (three rounds each). So one slow worker did not reach 15 s, and with all cores saturated a unit has no faster worker to move to. Two remedies were not built:
a second attempt of a late unit covers no statement's query, and adds load when all are late; suspecting a worker whose tasks pause would restart long queries after one long slice.

**Wrong guess.** Units logged "worker-1 is not available" 13 s after its loss. They had not waited: in both logs the worker joined under 0.1 s later, and the
unit had chosen it between its first report and its join.

**Cost.** A steady stream of small writes can take two thirds of the time that interactive work leaves, instead of one user's share. With
batch work, it can take 3/19 of a contended worker instead of 1/17.

**Tests.** `TaskSchedulerTest.aSmallWriteDoesNotWaitWhileBatchWorkRepaysALongSlice`, `AttemptSpecTest` and `ReporterTest`.
