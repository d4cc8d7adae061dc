# 300 machines at the real density

## Question

Does `steady` hold at the real 2,400M sales a day, with real disks and links, on 300 workers? One machine cannot store the 30 days (3 TB with two replicas),
and [30 machines](thirty-machines.md) distorted the load: their views had nearly the full size on a tenth of the workers. Fan-out, shuffles and the slowest
machine among 300 show only at this size. The test has 1/16 of the cores and of every rate, which is the smallest cluster with the real number of workers.

## Rehearsal

70 local workers loaded four days with the layout and five views, which takes the two-hop shuffle that clusters above 64 workers use.
Its range bounds were few, so it missed the first failure below. 1,000 local workers in ten processes joined and loaded their tables in 58 s, but the first queries exceeded the machine's 32,768
process ids, so that rehearsal measured no query.

## Figures

The machines were those of [the later run](time-on-300-machines.md), with two replicas, A1 at three times its rate and A2 at its own. They were held for 110 minutes, or 647 core-hours. Every figure is one run of `6657222f`.

| load | dashboard p50 / p99, ms | analysts' first page p50 / p99, s | workers' JVMs, cores |
| --- | --- | --- | --- |
| Target | p99 of 250 | p99 of 3 | |
| `steady`, 100 s that began while the lookup caches still filled | 136 / 1,434 | 0.6 / 7.2 | 68 |
| `steady`, 230 s with the faults below | 115 / 1,091 | 0.5 / 18 | 49 |
| `steady`, 80 s during a load | 104 / 610 | 8.1 / 52 | 65 |
| `steady`, the first 150 s of analysts after a restart | 314 / 6,947 | 22 / over 60 | 75 |
| Dashboards alone, 5 a second, in the first minute after that restart | 104 / 493 | | 15 |
| Dashboards alone, 20 a second; 50 a second | 88 / 527; 100 / 461 | | 49 at 50 |
| Dashboards alone, 200 a second, which is the target | 145 a second completed, and the rest were refused or timed out | | 103 |
| Dashboards alone with `use_materialized_views = off`, 1 a second | 2,261 / 7,006 | | 51 |

Only the run with 200 a second had a refusal or a failure. D3, which visits every worker, sets the p99; that of D1 was 66 to 230 ms with the views and without overload. Measured from outside
the machines, the median worker was 39% busy during the run with faults, and 6 to 7% when idle.

| fault during `steady` | worst dashboard p99 of 10 s, ms |
| --- | --- |
| None | 270 to 540 |
| One link of 20 Mbit/s and 100 ms, for 20 s | 969 |
| A worker is killed, and restarted after 15 s | 471 |
| A rack of 30 workers is cut off for 25 s | 6,809, which misses the target of three times the usual |
| SIGTERM to one coordinator, and its restart | 702 |

The longest release after `SPOOLED` took 0.6 s in the first of these runs, 2.1 s after the restart and 6.2 s with faults; the target is 1 s. Four times the rates were not
measured. An oracle that evaluates the generator's functions checked 53 answers, and all were right: 14 of the run with faults, which
include each of the nine queries, 4 with views off, and 35 of dashboards alone. The other runs' samples were not checked.

## Why 7 days and not 30

A day took 113 s for `sales` alone on cold JVMs, and 125 s with four views in an append of six days. The fifth view added about 60 s, and 90 s with retries. That would have been 90 minutes for 30 days.
The time went to the failures and bottlenecks below instead.

Ten machines were also lost for good, often two at once. One of them ran no process at that time, so the hosts probably took them back; a shortage of host memory is not excluded.

| loss | effect |
| --- | --- |
| Seven during the aggregation of views | The units were repeated, and the other copies restored the replicas |
| One while an append of five days read its source files | The append failed and changed nothing, because that machine had the only copy of its share of the source |
| Two neighbors in the ring, during a restart of all nodes | Both replicas of some files of `sales` were gone. A3, the exports and a few D4 then failed with `DATA_UNAVAILABLE`, which ended the test |

So at this rate of losses, a test needs three replicas and sources in an object store. The last loss cost the run at four times the rates, and any run of the whole mix on the last build.

## What the runs found

| build | load | result | finding |
| --- | --- | --- | --- |
| `a0f03ee6` | An append of six days | No progress in four minutes | See below |
| `7b9bd722` | Dashboards on one day, cold, beside a load | Every D3 timed out, and D2 took 34 s | Each D2 and D4 ran its last join on another worker, which first fetched an image of 341 MB. Workers now prefetch recurring images |
| `ab9cb0e6` | `steady` from a restart, four views | A third of the dashboards timed out, and no analyst's query completed. Ten workers exhausted their heaps | The relays of barriers queued responses without a bound. The store served 520M keys for 40M distinct ones |
| | Dashboards alone, 12 minutes later | Every D3 timed out, and D2 took 2 s instead of 25 to 60 ms | The lookup caches never filled, because misses and copies competed for the one core |
| `6657222f`, with the fifth view and [yielding copies](lookup-cache-copies.md) | Dashboards alone from a restart | p50 104 ms, p99 493 ms, no failure | The two changes were not measured apart. With warm caches and views off, D3's p50 was 1.2 s |
| | `steady` | No failure. The copy of 23M keys to every worker took five minutes | A3 and the exports wait for it, and dashboards take up to 11 s meanwhile |
| `02f6a573`, with small starts and coordinators as relays of barriers | Dashboards alone, 20 a second | p50 93 ms and p99 413 ms, against 88 and 527 | D3's tasks waited 4.6 s in all for lookups, against 7.8 s. `lookup.max_small_requests` was also 3 instead of 1 |
| | 120 a second | All but two D4 on lost files completed; p99 4.6 s | D2 and D3 queue. The 16 workers of D2's view probably saturate first |

**The load that made no progress.** Every worker receives all fragments of a plan, and each of the 300 readers had its own copy of 2,300 range bounds. Two such plans did not fit a worker's share of the heap, so
two concurrent shuffles rejected each other, and their retries saturated the coordinator's link at 550 MB/s. The plan's size, about 17 MB, is inferred from that limit and traffic. `RepeatedBounds` now sends the bounds once:
the coordinator sent 190 MB in the first four minutes of the same append, instead of 100 GB.

| option | decision |
| --- | --- |
| Compress the whole plan | No. A worker would still decode 300 copies, and account only for the compressed size |
| References to equal byte arrays in the codec | No. `RecordCache` finds records by their bytes, so a record with a reference could resolve to the bounds of another plan |
| **Mark bounds that repeat those of the preceding fragment** | Kept |

**Wrong guesses.** That traffic first looked like shuffled rows that passed through the coordinator. The lost machines were first blamed on the memory of the view's aggregation. The fifth view was expected to cost 30 s a day, as on 30 machines.

## What remains, by its expected gain

1. D3 needs every worker, and each task waits 12 to 42 ms for its barrier or for a few absent and changed keys, after 5 to 8 ms of work. The slowest of 300 then takes 200 ms.
2. A worker's core is shared. In 50 s of `steady`, one execution thread ran for 4.7 s and waited for the core for 17.8 s. The kernel took as much time as all programs, at 10,000 context switches a second.
3. A whole A3 takes 168 s of slices, against 21 s of CPU on one worker. Slices include preemption, and its 37M wide rows take two hops. The coordinators' `spool.background_rate` was also not scaled to 1/16, so all unread ranges were produced.
4. During a load, A1 and A2 take 9 to 28 s instead of 0.6 s. The cause was not found.
5. A cut-off rack delays D3 by up to 6.8 s.
6. A day's four views take over a third of a load's time. Their four scans of `sales` were blamed, but [are 4% of its CPU time](aggregating-sorted-runs.md).
