# The fixed cost and the tail of a dashboard query

Problem: `steady` on `host` had a dashboard p99 of 46 ms, against 42 on `64e145e1` and a target of 20. Among 100 workers, a query cost
each of them 0.43 ms and 5.3 messages, against targets of 0.15 and 2.3, and a lone one took 25 ms instead of 8. **All these targets are missed.**

## What makes the tail

Method: `benchmarks/dashboard-latency.py` on an otherwise idle virtual machine with 32 AMD EPYC cores, 16 of them for a coordinator and three workers.
Plain tables, `worker.aggregate_cache=off`, 40 s of warm-up and 45 s measured; then 10 s of dashboards alone at 1,000/s. **Each row is one run.**
A window of 10 s has 80 bursts, so its p99 is its worst burst.

| build and collector | p50 / p99, ms | p99 of each 10 s | median pause of a worker, ms | at 1,000/s |
| --- | --- | --- | --- | --- |
| `64e145e1`, G1; the hypervisor withheld 107 CPU seconds | 27 / 156 | 195, 102, 58, 51 | 14 | 17 / 71 |
| `8eb6d20b`, G1 | 20 / 46 | 43, 59, 42, 40 | 8 | 17 / 56 |
| The same with a young generation of 1 GB | 18 / 61 | 71, 64, 38, 47 | 11 to 31, a tenth as often | 14 / 63 |
| Generational Shenandoah | 19 / 54 | 48, 61, 51, 39 | 0.1 to 0.4 | 16 / 62 |
| ZGC | 18 / 62 | 34, 78, 30, 34 | 0.1 | 15 / 45 |
| ZGC, and kernel slices of 20 ms for execution threads; 151 CPU seconds withheld | 17 / 60 | 69, 54, 50, 57 | 0.1 | overloaded |
| `31dcf995`, with all the changes below and the change feed of lookups, G1 | 23 / 86 | 140, 61, 63, 53 | 8 to 9 | 19 / 97 |
| The same cluster after the declared layout | 16 / 44 | 45, 49, 41, 38 | 8 to 9 | 14 / 34 |

The two rows with the worst p99 were each the first run on a new virtual machine, and only they had coordinator pauses above 50 ms. The first use of its memory may explain that.
**A regression of the plain tail since `8eb6d20b` is not excluded:** on four cores, with a fifth of the other clients, that build had 29 / 142 ms and `7f8847ac` 31 / 208, with
equally many pauses. In both places, D3 and D4 have become 6 to 8 ms slower relative to D1 since lookups wait for a barrier and an owner.
With the layout, the p50 / p99 of D1 to D4 are 10 / 27, 11 / 30, 21 / 51 and 18 / 46 ms, so the queries with lookups make the tail. Alone they take 4.1, 5.8, 11.5 and 10.8 ms.
Without the other classes, bursts at 80/s have a p99 of 26 ms: 14, 18, 30 and 25 ms for D1 to D4.

- **No regression from `64e145e1` to `8eb6d20b` was found.** Windows of one build range from 40 to 59 ms, which covers the difference between 42 and 46. At 1,000/s, planning took 0.72 ms
  of CPU on `64e145e1` and 0.79 on `8eb6d20b`, and the workers 5.7 and 5.4 ms. The older build's run was disturbed, so a few ms cannot be excluded.
- **The median is CPU.** A query takes 7.7 ms of CPU at 1,000/s, and more at 80/s, where caches are cold. Ten arrive at once, and the other classes use about
  5 of the 16 cores. So a burst needs at least 7 ms, and D3 and D4 a round trip of 5 ms to the store. At 8 bursts a second, about every eighth overlaps another.
- **Waits for a core.** The short threads of a coordinator are runnable for about as long as they run: a query's own thread for 1.1 ms, and it runs for 0.45.
  A query waits 1.9 ms for one of the four planning threads at the median, and 10 ms at p99.
- **Young collections.** Allocation triggers them, so they fall within bursts: 82 pauses of 8 ms on four nodes in 360 bursts. A worker's pause took 6.5 ms with only
  0.8 MB of survivors, mostly for scanning roots, so less garbage makes pauses rarer and not shorter.
- **The first 20 s held the worst window in all five runs of `8eb6d20b`,** with every collector. Its cause was not identified; large exports are the suspect.

The first guess was that the collector alone explains the tail. ZGC takes about 10 ms off the ordinary windows, and nothing off the worst. It stays off: it has no compressed
references, for which all heap estimates and limits are calibrated, and on four cores a cold cluster with it fell 13 s behind at 400 queries/s.
Longer kernel slices for the execution threads, so that other threads preempt them, gained nothing that could be seen. `SCHED_IDLE` halved the waits for a core on four cores,
but any other process could then starve a worker.

## The changes

Method: 100 one-core workers in two processes, with 2,000 sales each, a coordinator and the client, all on **four cores** of a busy machine. Dashboards arrive in
bursts at 20/s after 50 s of warm-up. CPU and messages are for one query and worker; "net" is without what the idle cluster uses. Semicolons separate two runs.

| build | CPU, gross / net, ms | messages | lone D1 / D2 / D3 / D4, p50, ms |
| --- | --- | --- | --- |
| `85eea516` | 0.54 / 0.35 | 5.2 | 33 / 30 / 32 / 29 |
| With the flush of starts, and without releases | 0.50 / 0.32 | 3.4 | 26 / 21 / 24 / 21 |
| `3726e3dc`: with the change feed of lookups | 0.67 / 0.31; 0.74 / 0.43 | 3.3; 3.6 | 30 / 27 / 33 / 25; 24 / 19 / 29 / 18 |
| The same, with preparation on execution threads and direct local frames | 0.73 / 0.34; 0.68 / 0.32 | 3.5; 3.4 | 24 / 21 / 30 / 22; 27 / 22 / 31 / 21 |
| `ddec5447`, which has the same changes | 0.80 / 0.45 | 3.6 | 31 / 26 / 35 / 27 |
| The same, flat | 0.74 / 0.42 | 3.3 | 27 / 22 / 29 / 25 |
| The same, `exchange.fan_in=10` | 0.78 / 0.40 | 3.7 | 29 / 24 / 34 / 24 |
| `90cc0f12`: with reused records | 0.65 / 0.30 | 3.3 | 23 / 18 / 28 / 20 |

Runs of one build differ by up to a third in net CPU, so only the messages and the lone times show a gain. The change feed doubles the CPU of an idle worker, to 7 ms a second.
A lone query needs 100 × 0.3 ms on four cores, so it cannot take less than 8 ms here.

| change | gain by itself |
| --- | --- |
| A coordinator flushes its starts when no other query is being planned | 7 to 9 ms for a lone query. The release, which was measured with it, follows the last row |
| No release for an attempt whose tasks have all ended | 1.8 messages. The net CPU fell by a tenth, which is within the noise |
| Execution threads prepare an attempt | It moves 14% of a worker's CPU off the network thread, and ends the stall of `StalledStartTest`. On `host` at 1,000/s the network threads went from 1.05 to 0.61 cores. No gain in latency could be shown |
| Local frames bypass the transport | Two thread hops for each local stream. Not timed by itself |
| Workers reuse decoded records | Decoding went from 5.0% to 2.4% of the workers' samples |
| No stack trace for a deleted query | 1% of the coordinator's samples |
| A waiting PostgreSQL statement holds no thread | A thread for each waiting or stalled client. Describing a statement, and waiting to send a row of over 1 MB, still hold one. In four alternating pairs on a busy machine, a `COPY` of 2M rows took 0.85 to 1.0 s at best before and 0.83 to 1.1 s after, and `pgbench` gave 2,600 to 4,900 and 2,400 to 4,700 queries/s |

The bitmap of finished attempts has 128 bytes whatever the number of workers. Reporting each attempt's usage in heartbeats would have cost the coordinator work for every
pair of a query and a worker, so end markers carry the CPU time instead.

Flat dispatch, the default tree and a square-root fan-in differ by less than repeated runs do. `exchange.fan_in` stays 32, which bounds a coordinator's work at any size.
Loopback cannot show what a packet costs on a real network.

## The remaining profile

Among 100 workers on `ddec5447`, as shares of their samples:

| part | share |
| --- | --- |
| Sockets, framing and dispatch, with heartbeats and change feeds | 32% |
| Operators' factories 8, decoding 5, layout 4, pruning 4, other preparation 2 | 23% |
| Running the tasks | 14% |
| The change feed's thread | 10% |
| Collections | 11% |
| Timers of caches and disks, compilation | 10% |

With the declared layout, three workers and 300 queries/s, a coordinator takes 2.3 ms for a query: planning 41%, HTTP 15%, placing and starting 15%, the root task 11%, RPC 7%.
Planning divides into binding 10, views 9, the optimizer 7, fragments 5, parsing 2 and measuring the plan 2. No method has more than 3% of it. 31% is in streams and 18% in
interface dispatch, which suggests misses of the instruction cache and the TLB. A bare scatter and gather takes about 0.1 ms.

## A later measurement among 100 workers

The method is the one above, with the aggregate cache off, on a host whose load average was 75 to 90 on 32 cores. Each cell is one run of 20 s at 20 queries a second, with 51 checked answers. CPU and messages are for one query and worker, and include the idle cluster's.

| build | CPU, ms | messages sent | lone D1 / D2 / D3 / D4, p50, ms |
| --- | --- | --- | --- |
| `a0f03ee6` | 0.80 | 4.1 | Not measured |
| `0e70f6de` with the final budget of [hedges](hedging.md#backups-that-do-not-help) | 0.98 | 4.2 | 40 / 33 / 33 / 28 |

The runs were minutes apart, and runs of one build differ by a third, so a regression is neither shown nor excluded. An idle worker took 5.5 ms a second, or 0.28 ms of each query. The profile is as flat as before: sockets and dispatch 29%,
preparation 20% (operators' factories 5, the layout 4, decoding 3, choosing splits 3), tasks 14%, collections 9%, the compiler 8% and lookup barriers 5%.

**Plan reuse was again not built.** Parsing, binding, optimizing and fragmenting are 26% of a coordinator's samples on `host`, and the coordinator has about a quarter of a query's CPU, so perfect reuse would save 7%. A quarter of that planning is repeated pruning for row counts.
On workers, decoding and the layout are 7% here and under 2% on `host`. Neither reaches a target, and on [300 machines](hedging.md#on-300-machines) a wide query's time was waiting.

## Not built

| idea | reason |
| --- | --- |
| Results carry the acknowledgements | They already share a packet, so it would save one of the 3.4 messages but under 2% of a worker's samples. The response to a start also reports a rejection and times out a lost start, and a scan's rows need not go to its parent |
| Plans with literals as slots | It would save up to 40% of a coordinator's CPU. But literals decide folding, merged predicates, the match of a view, pruned row counts and through them the class and the shape of a plan. A literal that is read anywhere would have to join the key, and nearly all are |
| Cached layouts | A layout follows from the query's seed and its pruned splits, so it rarely repeats |

Reaching 0.15 ms needs operators' factories that outlive a query, and so plans with slots. Starting a query on fewer workers gains more, which the declared layout does.
