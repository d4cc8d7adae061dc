# Scheduling

## Time slices

Problem: A1's sums led its profile after the join index, although its 20,000 groups (1 MB) fit the L2 cache. With 1 ms
slices and one queue, a task that could go on woke an idle thread, which took it to another core; and on a busy worker two
tasks took turns on each core. Either way the table was reloaded every millisecond.

Change: a task that can go on is queued without a wake-up, and a slice lasts 10 ms unless a task of the first two levels is
waiting, which still ends it after 1 ms.

Process CPU of the workers for one warm query on `host`, in ms, two runs each on a shared machine:

| cores | query | before | after |
| --- | --- | --- | --- |
| 16, shared with a build | A1 | 762, 835 | 617, 551 |
| 8 | A1 | 562, 558 | 479, 454 |
| 16, shared with a build | A2 | 1,932, 2,067 | 2,179, 2,048 |
| 8 | A2 | 1,629, 1,691 | 1,385, 1,686 |

A2's tables exceed the cache either way. Its latency rose from 196 to 332 ms in the runs that shared their cores, and did
not change on the 8 free ones (298 and 339 ms before, 295 and 332 ms after).

## Long queries under a backlog

Problem: on idle cores, `steady` from a cold start met its dashboard target, but with two of three seeds analysts were
refused for 90 s and more. Twenty exports start at once. In round robin they all held their sort memory until the last one
ended, the pool stayed at the spill threshold of 65%, and admission rejected large queries above 60%.

Three changes, made together and not measured one by one:

- Admission rejects large queries above 85%, which spilling state does not reach.
- The last level is first come, first served in turns of 5 s, so exports end one after the other.
- A query that scans over 2M rows on a worker starts at level 2. Before, a dashboard that had to decode cold columns passed
  60 ms and then waited behind every older analyst query; under overload its p99 was 2.5 s.

With all three, on idle cores and the same seeds, nothing was refused and the analysts' first page had a p99 of 0.9 to 1.2 s.

## Long queries under saturation

Problem: in `saturation` on 16 cores, analysts completed 139 queries in 120 s against Trino's 44, with a first-page
p99 of 90 s.

Cause: temporary counters in `TaskScheduler` showed level 0 using up to 88% of a worker's execution threads, and level 3 about
10%, with 110 to 170 tasks queued there. These are the ratios of the weights, 64 to 8. The network, the lookup queue and the
coordinator's queues were not instrumented.

Change: levels 0 and 1 draw on a token bucket (`CpuBudget`) that refills at half of the threads' time and holds 1 s for each
thread. Time beyond it is charged 33 times. Under saturation level 0 then used 51 to 57%. While the bucket has a balance, the
scheduler decides as before. No other share, burst or penalty was tried.

All runs used `host` with one replica, 8 cores (2 threads for each of 3 workers), `--client-scale 0.5` and a shared machine
(load average 20 to 48). One instrumented build switched the penalty at run time. Each figure is one run. No query was refused
or failed; answers were not checked.

| `saturation`, 60 s after 30 s of warm-up | before | after |
| --- | --- | --- |
| Dashboards completed | 29,109 | 22,381 |
| Dashboard p50 / p99, ms | 409 / 567 | 534 / 741 |
| Analysts completed | 20 | 92 |
| Analyst first page p50 / p99, s | 0.2 / 5.8 | 11.8 / 28.8 |
| Fast exports completed | 1 | 5 |
| Fast export rows | 3.2M | 55.3M |
| Slow exports completed | 0 | 0 |
| Slow export rows/s for each client | 4,668 | 7,397 |

The first-page times leave out queries that never got a page, so the earlier ones describe only the few that finished. A first
pair of 30 s, in which the earlier scheduler had the colder cluster, completed 0 and 14 analyst queries.

| `steady`, 25 s: dashboard p50 / p99, ms | before | after |
| --- | --- | --- |
| 40 queries/s (half the mix), seed 1 | 34 / 77 | 21 / 63 |
| 40 queries/s, seed 2 | 28 / 68 | 34 / 176 |
| 40 queries/s from a cold start | 2,515 / 22,492 | 2,111 / 19,233 |
| 300 queries/s | 38 / 216 | 35 / 114 |
| 430 queries/s | 56 / 172 | 51 / 248 |
| 550 queries/s | 1,332 / 1,597 | 7,513 / 9,283 |

In the warm runs up to 430 queries/s, time beyond the budget stayed under 1% in every 5 s sample of every worker. At 40
queries/s level 0 used about 5% of the threads (seed 1), a tenth of the budget. The differences in those rows, in both
directions, are therefore attributed to the shared machine.

The cost is capacity: dashboards that need more than about 55% of the CPU now queue while long queries have work. Both
schedulers held a p99 under 1 s at 430 queries/s and neither did at 550, where the new one was far worse. The capacity of
1,300 queries/s on 16 cores was measured before this change and is expected to be lower.

## The size of the budget

Dashboards also cost CPU outside the scheduler: at 700 queries/s the coordinator uses 3 of 16 cores. `saturation` on 16 cores,
50 s after 60 s of warm-up, one run each:

| budget | dashboards | analysts | fast exports | analyst first page p50, s | CPU-seconds that the hypervisor withheld |
| --- | --- | --- | --- | --- | --- |
| 50% | 45,258 | 269 | 7 | 21 | 300 |
| 30% (chosen) | 33,420 | 462 | 33 | 2.2 | 18 |
| 30%, and slices of 10 ms while the budget is exceeded | 32,198 | 451 | 37 | 1.4 | 49 |

The first run had about an eighth less CPU, so the gain is overstated. Level 0 fell from 2.8 of a worker's 5 threads to 1.9.
Longer slices gained nothing. One core keeps a budget of half, because there a slice includes the network thread's time.

The count changed too. Trino's covers every completion in the period, but Zaffre's left out the analysts' queries that had
arrived in the warm-up, up to 180. Both now count alike.

Completions in 120 s at `3ba446a`, and what bounds them:

| class | Zaffre | Trino | bound |
| --- | --- | --- | --- |
| Dashboard | 84,404 | 226 | CPU: the servers used 15.4 of 16 cores |
| Analyst | 1,072 | 44 | The clients. Page sizes are log-uniform from 100 to 10,000, so a row is 0.00215 pages on average. A mean result of 46,400 rows is then 100 pages, or 20 s, and 180 clients average 1,080 with an engine that takes no time |
| Fast export | 79 | 1 | CPU: each client read 2.2M rows/s, against 15M alone |
| Slow export | 0 | 1 | The clients. At 10,000 rows/s only an export below about 1.6M rows, one in eight, can end within the run. Any engine averages at most 2, and none can exceed 16 |

## The weights at `a0f03ee6`

`TaskScheduler` runs slices of 10 ms, or of 1 ms while an interactive query waits, on one thread for each core. It divides the CPU
by weight down a tree (`FairQueue`), among the branches that have work:

| branch | weight |
| --- | --- |
| [Class](../docs/workloads.md#query-classes) | 16 for interactive queries, 16 for builds of a table's image, 1 for batch queries. Interactive queries get 0.75 while their queue has had a backlog for 90% of the last seconds |
| User | The `priority` of the user's resource group |
| Application | 1; 0.25 for a batch query whose rows leave as they are scanned, so that sorts and aggregations finish first |
| Level | 8 for the lowest level that has work, 1 for each other. A query moves up a level whenever its CPU time on the node quadruples |

Within a level the oldest query runs first, for up to 5 s of CPU. Interactive queries also go first on the network and in the
lookup queue. An operator whose cost for each row is unbounded, such as a regular expression, gets batches that are sized by its
measured time and memory (`SliceSizer`), so it yields about every millisecond.

While a node has had interactive work in the last 2 s, batch tasks leave a fifth of its threads, rounded down. For 8 ms after an
interactive task was queued they get only a quarter, and at least one, unless such bursts fill over half of the time
(`BatchThreadLimit`). The network, planning and lookup threads then find a core at once. On a coordinator, `InteractiveLoad` tells
an [overload](../docs/workloads.md#overload-and-starts) from a burst or a stall, and sets the number of batch queries.
