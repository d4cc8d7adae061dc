# 100 machines, with segments and hedging

All runs used the same 103 machines, one after another, once each. [Scaling](../docs/scaling.md) has the method.

| build | runs |
| --- | --- |
| About 1ccd481 | Cold start 1, the first `steady`, the faults |
| ddc9c67 | Cold start 2, the second `steady`, dashboards alone |
| 5ecfb0c, without the longer warm-up of 08c4a76 | Cold start 3, appends and the replacement (with the client on the coordinator's machine) |
| 5ecfb0c | The restart |

## Against 4a2007b

Dashboard p50 / p99 in ms. With 20M sales a worker everything is cached, so the fixed cost of a query decides, and that did not fall.

| load | 4a2007b | ddc9c67 |
| --- | --- | --- |
| `steady` | 109 / 516 | 112 / 498 |
| Its analysts' first page, p99 | 3,665 | 8,187 |
| 80 dashboards a second alone | 74 / 181 | 90 / 454 |
| 200 a second alone | 101 / 473 | 80 / 229 |

A single query takes 27 ms, and the median TCP handshake 2 ms. Under load the median is 80 ms with workers 13% busy. `transport.batch_delay`
on each hop of the tree is the suspect; it was not varied.

## Cold start

| run | change | dashboards | refused | over 60 s | analysts refused |
| --- | --- | --- | --- | --- | --- |
| 4a2007b | | 19,200 | 992 | 2,048 | 6,897 |
| 1 | | 16,000 | 954 | 2,888 | |
| 2 | Each new query admits one retry of its user; only consecutive rejections refuse queries | 19,200 | 3,172 | 3,323 | 441 |
| 3 | Retries by application; a third of the running limit while congested | 19,200 | 2,565 | 2,367 | 91 |

So dashboards fare worse than in 4a2007b, which refused the analysts instead.

In run 1, the last image section arrived after 45 s. Permits expire after 10 s, so attempts piled up on the workers until these rejected them.
Most dashboards that timed out had been rejected once, and then waited behind new ones. Run 2 ended that, but a rejection by one worker wastes
the start on 99 others. In run 3, no dashboard was retried in the 135 s that I examined. Cold workers still completed only 20 to 65 queries
a second, and the queue stayed near `coordinator.max_queue_wait`, which equals the client's timeout.

Untried: refusing batch queries while interactive ones are congested, and a shorter queue for interactive queries.

## The warm-up had stopped warming

Its 8 s included the setup of its private cluster, which segments and the catalog had made longer. On four shared cores it ran 4 queries, against
21 in 4a2007b, and the SIMD kernels for wide integers were never compiled. It now counts from its first query. 100 one-core workers are ready
64 s after they start.
