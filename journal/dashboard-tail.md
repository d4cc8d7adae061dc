# Where the slowest dashboard queries wait

Problem: `steady` on `host` with plain tables had a dashboard p99 of about 60 ms against a target of 20. [The earlier work](fixed-cost.md) had only averages, which
could not say what delays one particular burst. **The target is still missed.**

## The timeline

Nodes and the load generator emit Flight Recorder events for each phase and each time slice. `benchmarks/QueryTimeline.java` joins them by the host's monotonic clock, and walks
each query's critical path backwards. It guesses which slice woke the next from their times, and it counts a task's wait as "lookup" if the task has a lookup join.

Method: an otherwise idle virtual machine with 32 AMD EPYC cores, 16 of them for a coordinator and three workers; `worker.aggregate_cache=off`, seed 11, 42 s of warm-up
and 35 s measured, on `3dc6b95e` with switches. **Each column and each row below is one run, whose answers were not checked.** The hypervisor withheld at most 1 CPU second in each.

| mean ms on the critical path | before: median queries | slowest 2% | after: median queries | slowest 2% |
| --- | --- | --- | --- | --- |
| Pauses of the JVMs | 0.7 | 16.7 | 0.4 | 8.8 |
| The lookup store and its barrier | 4.0 | 10.1 | 2.4 | 11.5 |
| Waiting for a planning thread | 2.9 | 9.7 | 2.0 | 2.4 |
| Planning and launching | 2.0 | 5.5 | 1.5 | 3.5 |
| Messages between nodes | 3.8 | 7.7 | 3.0 | 4.0 |
| Preparing and queueing on workers | 4.3 | 6.4 or more | 2.9 | 4.1 |
| Running tasks | 1.8 | 3.1 | 1.5 | 1.6 |
| Tasks off their core | 0.5 | 3.0 | 0.3 | Below 0.6 |
| HTTP and the load generator | 2.3 | 6.5 or more | 1.9 | 2.8 |
| All | 22.5 | 70.6 | 15.9 | 39.3 |

Only a tenth of the path is the query's own data work. In the slowest queries, every phase that needs a core was two to three times as long at once, so
no single queue was the cause: batch tasks held 15 of the 16 cores, and each of about twelve hops waited for the kernel. The load generator adds 0.6 ms.

## Options

| configuration | p50 / p99 / maximum, ms | cores of the execution threads |
| --- | --- | --- |
| Before | 22.3 / 65 / 99 | 5.3 |
| **The batch limit, lower compiler thresholds, and 8 threads in each pool of the coordinator instead of 4** | 15.6 / 38 / 55 | 4.3 |
| That with a young generation of 1.4 GB | 15.6 / 39 / 113 | 4.8 |
| That with generational Shenandoah | 15.4 / 37 / 53 | 4.4 |
| The same without the batch limit | 17.1 / 48 / 87 | 5.0 |

All rows but the first also had the weight for lookups that is described below. Runs with ZGC and with only the reserve of the batch limit are void: the hypervisor withheld 630 and 1,188 CPU seconds.

| change | gain by itself |
| --- | --- |
| `BatchThreadLimit`: batch tasks leave a fifth of the threads while there are interactive queries, and three quarters during a burst | p99 from 48 to 37 ms. Batch tasks lose up to a fifth of their peak rate beside dashboards, and more during bursts, which are held to half of the time. Their latency was not measured |
| `Tier4InvocationThreshold=600` | Two clusters with one worker ran at once on four cores, at 60 queries/s each, after 4,000 queries. The coordinator's CPU for a query fell from 3.18 to 2.52 ms, the worker's from 4.84 to 4.58, and p50 from 31 to 26 ms. Equal configurations agree within 1% there. A quarter of a coordinator's samples had been in interpreted or profiling code. The cost for a cold one-core node was not measured |
| A local coordinator has half of the cores as its `node.cpu_count` | Not measured by itself |
| Idle execution and planning threads are woken directly, and not each by the one before | Not measured by itself. It followed the runs above |

## What failed

| idea | result |
| --- | --- |
| A concurrent collector | Shenandoah's pauses are below 2 ms, but the p99 stays: its barriers and concurrent phases raised a query's CPU from 2.52 to 3.32 ms on the coordinator and from 4.48 to 5.23 on the worker |
| `SCHED_IDLE` for all execution threads | With Shenandoah, p99 went from 64 to 49 ms on a disturbed machine. The waits only moved to the interactive tasks. A second pool for batch tasks would let a starved thread hold a lock or delay a safepoint |
| Eight times the weight for queries with lookups, so that their round trip overlaps the rest of a burst (`148b84a4`) | The gap between D4 and D1 shrank no more than their times did. On one-core workers, a short query waited behind all those of its burst. Removed |
| Huge pages for all of glibc's heap (`glibc.malloc.hugetlb=1`) | 4.88 ms of worker CPU against 4.71, and a fifth more resident memory |

## The roofline and the remaining profile

A burst of ten queries takes about 100 ms of CPU with cold caches, which is 6 ms of all 16 cores. D3 and D4 then need a round trip of at least 5 ms, and the chain of hops takes
4 ms on an idle machine. That is 15 ms for the last tile of a lone burst. The services' phases are random, so about 15% of the bursts arrive within 10 ms of another, and their last tile needs
21 ms. **So a p99 of 20 ms needs less CPU for each query,** even without other classes and without pauses.

That CPU has no peak left. Shares of the samples, for dashboards alone at 100/s on three workers; a coordinator has 27% of the total:

| workers | share | coordinator | share |
| --- | --- | --- | --- |
| Scans | 22% | Binding 8, parsing 3 | 11% |
| Lookups, their owners and barriers | 23% | The optimizer 10, fragments 6 | 16% |
| Aggregation and projection | 13% | Admission, placement, encoding and starting | 26% |
| Preparation and creating operators | 15% | HTTP | 20% |
| Messages and output | 16% | The root task, RPC | 21% |

## Stalls of 45 to 85 ms

Among the slowest bursts, some tasks were off their core for that long, twice at the same second of different runs. A wall-clock profile showed execution threads blocked in `aligned_alloc`, and the JVM's log
showed long trims of glibc's arenas on all workers at once: 17 to 26 ms for 90 to 190 MB, with a fifth of the clients. A memory pool retains the blocks of an ended export for 30 s and then frees them together. The next trim
returns their pages to the kernel while it holds the arena's lock.

The pool now releases the pages of an expired block itself, without a lock. In a test program whose pool frees 700 MB of blocks of 32 to 256 KB, the slowest concurrent allocation took 93, 81 and 79 ms before,
and 6.8, 4.0 and 3.6 ms after, in alternating runs. The gain in `steady` was not measured by itself. The same profile showed a second cause, waits for the write lock of the lookup cache while it is being filled.

## The result

`benchmarks/peers/dashboards.py --set=worker.aggregate_cache=off` ran alternately on both builds, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. Each run starts a new cluster on `host` with plain tables,
warms it up with 12 s of a closed loop, and runs `steady` for 30 s after 30 s, then at 1,000 dashboards a second for 15 s after 15 s, and then a closed loop of 64 clients for 6 s. The cells list the three runs.

| measure | `2b452789` | `64e145e1` | target |
| --- | --- | --- | --- |
| Dashboard p50, ms | 13.6, 14.7, 12.7 | 19.4, 16.8, 15.7 | |
| Dashboard p99, ms | 29.5, 30.0, 24.1 | 68, 45, 40 | 20: missed |
| Analyst first page p99, s | 0.25, 0.38, 0.19 | 0.23, 0.20, 0.20 | |
| At 1,000/s: dashboard p50, ms | 23, 28, 33 | 43, 32, 1,699 | |
| At 1,000/s: dashboard p99, ms | 83, 106, 108 | 134, 116, 6,698 | 40: missed |
| At 1,000/s: analyst first page p99, s | 0.8, 3.0, 3.6 | 1.4, 1.7, 4.5 | |
| Closed loop, dashboards/s | 2,036, 2,025, 1,805 | 2,203, 2,190, 2,165 | |
| Closed loop, CPU ms a dashboard, with the clients | 7.8, 7.9, 8.7 | 7.0, 7.3, 7.3 | |

No query was refused or failed. All 631 checked answers of each build were right. The virtual cores waited 32 s for their host in the first run of `64e145e1`, 13 s in the third of `2b452789`, and at most 5 s in the others.
**The closed loop is 8% slower than on `64e145e1`** at the median.
Its cause was not isolated; lookups now wait for a barrier, and a plan takes 0.9 ms instead of 0.6 to 0.7.

The roofline above puts the last tile of overlapping bursts at 21 ms, so 24 to 30 ms is within half of it. At 1,000/s the execution threads alone run 10 of the 16 cores, and the closed loop shows that the dashboards need half of the machine,
beside about a third for the other classes. That p99 is queueing, and needs less CPU for each query.

## Other queries

The 55 retail queries of `benchmarks/queries` ran alternately on this work and on `64e145e1`, on 30M sales, with two workers each and the same four cores of a busy machine. The median
ratio of 11 warm instances had a geometric mean of 0.65. Six were over 10% slower: `correlated_mean` and D3 (1.21), `calendar_month` (1.16), `profile_groups` (1.13),
`top_wide_rows` and `string_key` (1.11). After five instances that list had eight queries, so it is noisy. The first answers of 48 queries were equal; the first difference of each other one was the scale of a
quotient or the zone of a timestamp.

## Not built

| idea | reason |
| --- | --- |
| Plans that are reused across literals | Parsing and binding must see the literals, which they fold and convert. The rest of planning is 16% of the coordinator's CPU, or 4% of a query's, and validating the pruned row counts would take part of that back. A parameter that is opaque to the optimizer is safe, but loses pruning estimates, views and bucket routing; a literal that is replaced afterwards can give a wrong answer |
| Cached layouts and fragments on workers | Among 100 workers, the layout is 4.4% of their samples and decoding 3.6%. On `host` they are 1% and 1.5% |
| Acknowledgements in results | They share the result's packet, and hedging relies on them to tell late scans from lost rows |

With 100 workers on four busy cores, lone D1 to D4 took 28, 22, 30 and 25 ms, as before. The workers' samples were 31% sockets and dispatch, 19% preparation, 13% tasks,
12% collections, 8% the heap monitor and 6% lookup barriers. The targets of 0.15 ms, 2.3 messages and 8 ms stay missed.
