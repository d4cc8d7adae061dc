# 100 machines, with segments and hedging

All runs used the same 103 machines, one after another, once each. [The last section](#the-method-and-the-final-figures) has the method.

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

## The method and the final figures

The machines are virtual and share their hosts. Their traffic passes through a tunnel that uses their own cores, and the same work
takes up to twice as long on one as on another. Each figure is from one run; a semicolon separates two.

[`bin/retail-cluster`](../docs/bench.md#on-separate-machines) set up one coordinator, two lookup shards and 100 workers, each with
20M sales, one core and 4 GiB. The load is `bench steady --analyst-period 300s`, with default settings. The
[journal](hundred-machines.md) has the builds and a comparison with the previous release.

| load | dashboard p50 / p99, ms | target |
| --- | --- | --- |
| `steady`, 60 s | 101 / 449; 112 / 498 | p99 of 100: missed |
| 200 dashboards a second alone, 20 s | 80 / 229 | |
| 400 dashboards a second alone, 15 s | 2,236 / 8,569 | Sustained: missed |

These faults each hit one worker during 330 s of `steady`. No query was refused or failed, and all 366 checked answers were right.
The target is twice the undisturbed p99.

| fault | dashboard p99 in the worst 10 s, ms |
| --- | --- |
| None | 650; 319 in the best |
| 200 ms of added delay, for 30 s | 845 |
| 5% packet loss, for 30 s | 522 |
| A link of 20 Mbit/s, for 30 s | 1,461: missed |
| A pause of 5 s | 1,009 |
| No link to the lookup store, for 30 s | 475 |
| Power loss | 627 |

Analysts' queries waited up to 14 s for their first page in that run.

| event in `steady` | duration | dashboards | target |
| --- | --- | --- | --- |
| Appending 100,000 rows every 10 s | 0.24 to 0.62 s; the first 1.8 s | Worst p99 440 ms before the replacement below | 1 s |
| Replacing `product`, with 1% of 12M rows changed | 116 s | Worst p99 3.8 s; none failed | Twice the p99: missed |
| Full load on a restarted cluster | Over 150 s to recover | Of 12,000, 1,130 were refused and 330 exceeded 60 s | No failure: missed |
| Full load on a cluster without images | 200 s to recover | Of 19,200, 2,565 were refused and 2,367 exceeded 60 s | No failure: missed |

On one core, compilation, image transfers and queries compete, so raise the load of a new cluster gradually. Only the previous
release has been measured on [300 and 1,000 workers](thousand-machines.md).
