# Where the time goes on separate machines

## Question

On one host the dashboards' p99 is 21 to 28 ms. On [300 machines](dense-test.md) it was 0.6 to 1.4 s while the workers' JVMs used a third of their cores, and nobody has measured why.
**How far above its limit is each query and a day's load there, and is the excess computing, a tail of a few machines, or waiting, and for what?** One machine cannot answer that: its workers share cores, it has no
network, and no host withholds its CPU. The fan-out and the slowest of 300 need the real number of workers, and one core each is the smallest such cluster.

| if the table shows | then change |
| --- | --- |
| The echo under load is near the dashboards' times, with much withheld CPU or kernel time | The number of messages and of workers that a query needs; the machines set the rest |
| Most of D3 in `wait: barrier` or `wait: store` | How a task gets its barrier, and the limit of small store requests |
| D2's last workers are the same few, with `waiting: queue` | Which replica reads a bucket |
| A large `preparing` | The task layout that every worker builds |
| A1 and A2 beside a load in `disk`, or launched late with retries | The shared I/O threads, or the load's share of memory |

The full run has not been made. This entry has the method and its rehearsal; [Running benchmarks](../docs/bench.md#the-dense-test) has the commands.

## Method

`QueryTimeline.java` needs one clock and all recordings in one place. `benchmarks/dense` uses the same events, with three additions: an attempt's query and workers, the operator at which a slice stalled,
and whether a lookup waited for its barrier or the store. Without a recording they cost a few field writes and flag tests.

| problem | decision | rejected |
| --- | --- | --- |
| Clocks differ and drift | Each machine pings a reference twice a second, and the fastest round trip of each 10 s gives an offset. Half of it bounds the error | Wall clocks agree only within tens of ms, which is a whole phase. The queries' own messages bound an offset loosely, because they queue |
| Few bytes can be copied from each of 300 machines | Each machine reduces its recording to a row for each attempt, which compresses to about 25 bytes | Whole recordings, which are over ten times larger. Sampling, which loses the slowest 1% |
| A worker has several tasks of one attempt | Each instant counts once, for the first state in a fixed order | Sums over tasks, as in `system.queries`: they exceed the latency. The table shows them beside its own |
| The last worker to finish is usually one that combines its row | The last is the one with the latest end, less its wait for other workers. A late start is charged to a parent that was late itself | |
| A slower machine looks like more work | Each probe times a fixed loop once a second, and that ratio of the CPU time counts as a slow core | |

**The limit** of a query is a round trip from the client, an echo, its tasks' CPU time divided evenly among its workers, its root's CPU time, and one round trip to the store if it has a lookup.
The echo is a UDP datagram through the tree of `DispatchTree` and back, to all workers, to 16 or to one, on the idle machines. The typical request gets its p50 and the slowest its p99. The same echo runs once a second under load,
which shows what the kernel and the hosts add without any of Zaffre's code. It is in Python, and finding a node's children among 300 takes 0.14 ms. A load's limit is its tasks' CPU time on all cores.
Neither limit counts bandwidth, planning or the CPU of the network threads, so both are low.

**A wrong first version** counted all the time of a runnable task as `queue`. Busy loops on a worker's core then showed as waiting for other queries. That time now counts as `queue` only while another task computes, and otherwise as `wait: core`.

**What it cannot see.**

- `wait: core` does not say who had the core: the node's other threads, the kernel or the host. The machines' table divides that for the whole period only. A batch task that `BatchThreadLimit` holds counts there too.
- `preparing` includes its own wait for a thread. Encoding rows is `computing`; `sending rows` is a wait for credit or for the spool. Code that is not yet compiled counts as more work.
- `disk` is inferred from the stalled operator, and includes the wait for an I/O thread. Replication has no events, so it is a load's `no task`.
- The phases describe one attempt. Earlier attempts, admission and image builds are all in `before the launch`.

**What fewer days distort.** With N days, A1 is submitted 90/N times and A2 30/N times at once, so their work is right, but they have more starts and final merges. Below seven days D1 to D3 read less, and below eight A3.
Every view and the recent sales fit the caches sooner.

## Rehearsal

**This is a rehearsal on a shared machine, not the full-size run. Its times say nothing about Zaffre's speed.** Ten workers, a coordinator, a store and the client shared three cores, on a host that other builds kept overloaded.
Each had its own monotonic clock, up to 12,000 s apart. `exchange.fan_in` was 4, so the tree had two levels. There were four days of 500,000 sales with three replicas, five views and live profiles, 6 dashboards a second and three analysts.
The counters of a "machine" are those of its core, which three or four workers shared, and its network and disk figures are the whole host's. Each figure is from one run.

| check | result |
| --- | --- |
| Totals | In a run of 360 dashboards, each kind's p50 and p99 were within 2 ms of those of `bench` |
| Clocks | Aligned within 0.2 to 0.3 ms |
| `worker-7` gets SIGSTOP for 0.6 s of every 3 s | It is the last of the slowest D2, D3 and D4, with `fault: stopped`. No other worker has a fault |
| `worker-7` at nice 10 beside three busy loops | It is the last of the slowest D2, D3 and D4 and of 60% of the typical D3, with `slower machine: core taken` |
| Twelve busy loops on its core, at equal priority, with the other nine workers on two cores | Inconclusive: the last of the slowest D2, D3 and D4, but of at most a third of the typical ones |
| A restart of each rack in turn | The slowest D2 has `fault: down`. One of 420 dashboards timed out, and all 44 sampled answers were right |
| Four times the rates; a load beside the mix | The steps ran. The first overloaded the three cores; 14 answers of the second were checked, and were right |
| Overhead, three alternating pairs of 15 s at 20 dashboards a second | Workers' CPU for each query: 67.7, 60.6 and 53.0 ms without a recording, and 57.8, 60.2 and 54.1 ms with one. It is below that drift. The probe takes 0.8 to 1.1% of a core |

A cut-off rack, a lost machine, several coordinators and more than 2% of withheld CPU were not rehearsed. The load below is so small that its views were aggregated after its commit, and half of its time is the start of its commands.

### steady

70 s, with the summaries of 10 of 10 workers.

Totals in ms from the scheduled arrival, to a dashboard's last row or an analyst's first page:

| query | request | count | refused or failed | timelines | p50 or p99 | limit | ratio | client + echo + CPU + store | workers | echo under load |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| D1 | typical | 110 | 0 | 23 | 469 | 4.6 | 102.8 | 0.4 + 1.3 + 2.9 + 0.0 | 7 | 33 |
| D1 | slowest 1% | 110 | 0 | 2 | 1,346 | 8.0 | 167.9 | 0.4 + 4.7 + 2.9 + 0.0 | 8 | 77 |
| D2 | typical | 113 | 0 | 23 | 676 | 4.0 | 167.0 | 0.4 + 1.3 + 2.3 + 0.0 | 10 | 33 |
| D2 | slowest 1% | 113 | 0 | 2 | 7,159 | 8.2 | 872.9 | 0.4 + 4.7 + 3.1 + 0.0 | 9 | 77 |
| D3 | typical | 98 | 0 | 20 | 736 | 11 | 66.5 | 0.4 + 1.3 + 4.0 + 5.3 | 10 | 33 |
| D3 | slowest 1% | 98 | 0 | 1 | 8,363 | 14 | 600.0 | 0.4 + 4.7 + 3.5 + 5.3 | 9 | 77 |
| D4 | typical | 99 | 0 | 21 | 577 | 11 | 51.1 | 0.4 + 0.4 + 5.2 + 5.3 | 1 | 4.5 |
| D4 | slowest 1% | 99 | 0 | 1 | 2,978 | 19 | 153.9 | 0.4 + 0.7 + 13 + 5.3 | 1 | 28 |
| A1 | typical | 202 | 0 | 42 | 3,924 | 12 | 338.6 | 0.4 + 1.3 + 9.9 + 0.0 | 10 | 33 |
| A1 | slowest 1% | 202 | 0 | 3 | 14,974 | 11 | 1377.8 | 0.4 + 4.7 + 5.8 + 0.0 | 9 | 77 |
| A2 | typical | 7 | 0 | 3 | 1,329 | 26 | 50.5 | 0.4 + 1.3 + 19 + 5.3 | 10 | 33 |
| A2 | slowest 1% | 7 | 0 | 1 | 1,370 | 29 | 46.8 | 0.4 + 4.7 + 19 + 5.3 | 10 | 77 |
| A3 | typical | 4 | 0 | 2 | 1,075 | 15 | 72.1 | 0.4 + 1.3 + 7.9 + 5.3 | 8 | 33 |
| A3 | slowest 1% | 4 | 0 | 1 | 2,673 | 19 | 144.2 | 0.4 + 4.7 + 8.1 + 5.3 | 9 | 77 |

When each phase ended, in mean ms from the arrival; on workers, for half / 90% / the last of them:

| query | request | planning began | planned | launched | start arrived | scans ended | all tasks ended | root ended | answered |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| D1 | typical | 145 | 163 | 171 | 232 / 249 / 249 | 270 / 377 / 377 | 296 / 409 / 409 | 454 | 473 |
| D1 | slowest 1% | 936 | 1,034 | 1,052 | 1,094 / 1,112 / 1,112 | 1,112 / 1,266 / 1,266 | 1,123 / 1,325 / 1,325 | 1,348 | 1,349 |
| D2 | typical | 215 | 253 | 273 | 317 / 330 / 343 | 361 / 451 / 539 | 395 / 579 / 613 | 656 | 682 |
| D2 | slowest 1% | 305 | 319 | 4,877 | 4,946 / 5,022 / 5,022 | 5,243 / 6,505 / 6,505 | 5,334 / 7,237 / 7,237 | 7,262 | 7,266 |
| D3 | typical | 245 | 307 | 329 | 363 / 378 / 387 | 459 / 611 / 634 | 500 / 636 / 659 | 703 | 725 |
| D3 | slowest 1% | 104 | 173 | 1,838 | 1,877 / 1,905 / 1,905 | 1,923 / 8,088 / 8,088 | 2,050 / 8,089 / 8,089 | 8,343 | 8,363 |
| D4 | typical | 146 | 192 | 212 | 248 / 254 / 254 | 329 / 421 / 421 | 456 / 498 / 498 | 553 | 576 |
| D4 | slowest 1% | 535 | 550 | 1,574 | 1,621 / 1,621 / 1,621 | 2,227 / 2,227 / 2,227 | 2,847 / 2,847 / 2,847 | 3,008 | 2,978 |
| A1 | typical | 569 | 618 | 647 | 687 / 707 / 710 | 1,112 / 2,209 / 3,020 | 1,453 / 3,776 / 3,816 | 3,836 | 3,851 |
| A1 | slowest 1% | 1,092 | 1,182 | 9,839 | 9,858 / 9,897 / 9,897 | 10,173 / 15,388 / 15,388 | 10,306 / 15,414 / 15,414 | 15,220 | 15,001 |
| A2 | typical | 91 | 106 | 112 | 128 / 141 / 143 | 719 / 864 / 912 | 942 / 1,227 / 1,313 | 1,335 | 1,338 |
| A2 | slowest 1% | 13 | 14 | 30 | 39 / 49 / 64 | 446 / 876 / 923 | 708 / 1,022 / 1,343 | 1,357 | 1,370 |
| A3 | typical | 5.9 | 29 | 30 | 58 / 78 / 78 | 169 / 393 / 393 | 189 / 438 / 438 | 575 | 602 |
| A3 | slowest 1% | 16 | 39 | 67 | 113 / 158 / 158 | 278 / 2,459 / 2,459 | 530 / 2,459 / 2,459 | 2,437 | 2,673 |

The first 90% of a query's workers, in % of the time until they had finished:

| query | request | before the launch | sending the start | computing | preparing | JVM pause | sending rows | disk | wait: core | wait: queue | wait: barrier | wait: store | wait: image | wait: children | wait: memory | wait: other | finished |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| D1 | typical | 42 | 15 | 0 | 4 | 0 | 0 | 0 | 9 | 2 | 0 | 0 | 0 | 4 | 0 | 0 | 24 |
| D1 | slowest 1% | 79 | 3 | 0 | 1 | 0 | 0 | 0 | 2 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 13 |
| D2 | typical | 47 | 8 | 0 | 2 | 0 | 0 | 0 | 9 | 1 | 0 | 0 | 0 | 4 | 0 | 0 | 28 |
| D2 | slowest 1% | 67 | 1 | 0 | 2 | 0 | 0 | 0 | 4 | 1 | 0 | 0 | 0 | 4 | 0 | 0 | 21 |
| D3 | typical | 52 | 6 | 0 | 3 | 0 | 0 | 0 | 12 | 2 | 2 | 1 | 0 | 3 | 0 | 0 | 20 |
| D3 | slowest 1% | 23 | 0 | 0 | 0 | 0 | 0 | 0 | 9 | 1 | 0 | 0 | 0 | 1 | 0 | 0 | 65 |
| D4 | typical | 43 | 8 | 1 | 4 | 0 | 0 | 1 | 26 | 4 | 0 | 2 | 1 | 7 | 0 | 0 | 4 |
| D4 | slowest 1% | 55 | 2 | 0 | 1 | 0 | 0 | 1 | 35 | 2 | 0 | 0 | 4 | 0 | 0 | 0 | 0 |
| A1 | typical | 17 | 1 | 0 | 1 | 0 | 0 | 0 | 20 | 2 | 0 | 0 | 0 | 5 | 0 | 0 | 53 |
| A1 | slowest 1% | 64 | 0 | 0 | 1 | 0 | 0 | 0 | 5 | 1 | 0 | 0 | 1 | 4 | 0 | 0 | 24 |
| A2 | typical | 9 | 2 | 1 | 2 | 1 | 0 | 0 | 52 | 5 | 0 | 0 | 0 | 3 | 0 | 0 | 25 |
| A2 | slowest 1% | 3 | 1 | 1 | 2 | 1 | 0 | 0 | 54 | 7 | 0 | 0 | 0 | 3 | 0 | 0 | 28 |
| A3 | typical | 7 | 7 | 1 | 6 | 1 | 0 | 0 | 28 | 3 | 0 | 0 | 1 | 5 | 0 | 0 | 40 |
| A3 | slowest 1% | 3 | 2 | 0 | 2 | 0 | 0 | 5 | 14 | 1 | 0 | 1 | 0 | 12 | 0 | 0 | 60 |

Why the last worker was last, and means from `system.queries`:

| query | request | reasons | most often last | attempts | retries | queued, ms | CPU, ms | disk, ms | lookup, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| D1 | typical | slower machine: core taken 74%; waiting: preparation 17%; slower machine: JVM pause 9% | worker-1 43%; worker-6 13% | 1.0 | 0.0 | 91.5 | 37.3 | 0.0 | 0.0 |
| D1 | slowest 1% | waiting: preparation 50%; slower machine: core taken 50% | worker-0 100% | 1.0 | 0.0 | 794.2 | 27.9 | 0.0 | 0.0 |
| D2 | typical | slower machine: core taken 74%; waiting: preparation 22%; waiting: start in transit 4% | worker-9 35%; worker-0 30% | 1.0 | 0.0 | 152.1 | 87.2 | 0.0 | 0.0 |
| D2 | slowest 1% | slower machine: core taken 100% | worker-8 50%; worker-6 50% | 1.0 | 0.0 | 4,670.8 | 106.3 | 0.0 | 0.0 |
| D3 | typical | slower machine: core taken 70%; waiting: preparation 15%; waiting: queue 10% | worker-9 30%; worker-6 20% | 1.0 | 0.0 | 200.0 | 139.0 | 0.0 | 166.3 |
| D3 | slowest 1% | slower machine: core taken 100% | worker-6 100% | 1.0 | 0.0 | 1,743.2 | 105.0 | 0.0 | 0.0 |
| D4 | typical | slower machine: core taken 95%; waiting: store 5% | worker-9 24%; worker-6 24% | 1.0 | 0.0 | 101.6 | 34.8 | 0.0 | 14.0 |
| D4 | slowest 1% | slower machine: core taken 100% | worker-6 100% | 1.0 | 0.0 | 1,289.1 | 70.1 | 0.0 | 0.0 |
| A1 | typical | slower machine: core taken 100% | worker-9 45%; worker-0 24% | 1.0 | 0.0 | 540.5 | 583.3 | 0.0 | 0.0 |
| A1 | slowest 1% | slower machine: core taken 67%; waiting: image 33% | worker-6 100% | 1.0 | 0.0 | 9,046.4 | 392.0 | 0.0 | 0.0 |
| A2 | typical | slower machine: core taken 100% | worker-9 100% | 1.0 | 0.0 | 20.9 | 824.2 | 0.0 | 0.0 |
| A2 | slowest 1% | slower machine: core taken 100% | worker-9 100% | 1.0 | 0.0 | 15.8 | 961.7 | 0.0 | 27.9 |
| A3 | typical | slower machine: core taken 100% | worker-7 50%; worker-6 50% | 1.0 | 0.0 | 0.8 | 318.6 | 0.0 | 16.1 |
| A3 | slowest 1% | waiting: disk 100% | worker-6 100% | 2.0 | 0.0 | 11.6 | 649.2 | 0.0 | 153.4 |

Machines, in % of their cores:

| machine | node's process, % | all programs, % | kernel, % | withheld, % | idle for disk, % | idle, % | switches/s | sent, MB/s | read, MB/s | written, MB/s | time of a fixed loop |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| median: worker-2 | 17 | 83 | 11 | 1 | 0 | 5 | 90,451 | 48.1 | 5.1 | 41.1 | 1.03 |
| 90%: worker-3 | 19 | 86 | 9 | 1 | 0 | 4 | 90,509 | 48.3 | 5.0 | 40.9 | 1.11 |
| busiest: worker-3 | 19 | 86 | 9 | 1 | 0 | 4 | 90,509 | 48.3 | 5.0 | 40.9 | 1.11 |
| busiest process: worker-7 | 23 | 82 | 11 | 1 | 1 | 6 | 90,294 | 47.7 | 5.1 | 41.0 | 1.04 |
| most withheld: worker-5 | 20 | 83 | 11 | 1 | 0 | 5 | 90,377 | 47.9 | 5.1 | 41.1 | 0.99 |
| client-0 | 0 | 83 | 10 | 1 | 0 | 5 | 90,528 | 48.4 | 5.0 | 40.8 | 1.04 |
| coordinator-0 | 8 | 83 | 10 | 1 | 0 | 5 | 90,346 | 47.8 | 5.1 | 41.1 | 0.99 |
| lookup-0 | 2 | 83 | 10 | 1 | 0 | 5 | 90,370 | 47.8 | 5.1 | 41.1 | 1.01 |

The workers' CPU time by thread pool: C2 CompilerThre 37%, execution 25%, zaffre-rpc 14%, zaffre-lookup-c 7%, C1 CompilerThre 7%, zaffre-lookup-o 2%. Workers with a fault: none. Clocks are aligned within 0.2 ms. The probe took 0.9% of a core.

### load

6 s, with the summaries of 10 of 10 workers.

The load took 5.7 s. Its limit is 0.1 s, the tasks' CPU time on all workers' cores: a ratio of 64.5.

Phases, in s from the start:

| operators | attempts | workers | first launch | ended: half / 90% / last | CPU of a worker | why the last was last | most often last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| FileRead Image Sort TableWrite | 10 | 10 | 3.0 | 4.0 / 4.2 / 4.6 | 0.1 | slower machine: core taken 100% | worker-7 10% |

The workers until 90% had finished, in %:

| computing | preparing | JVM pause | sending rows | disk | wait: core | wait: queue | wait: barrier | wait: store | wait: image | wait: children | wait: memory | wait: other | no task |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 0 | 0 | 0 | 3 | 14 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 80 |

Machines, in % of their cores:

| machine | node's process, % | all programs, % | kernel, % | withheld, % | idle for disk, % | idle, % | switches/s | sent, MB/s | read, MB/s | written, MB/s | time of a fixed loop |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| median: worker-1 | 9 | 67 | 9 | 0 | 0 | 24 | 62,092 | 71.8 | 4.9 | 34.6 | 1.05 |
| 90%: worker-6 | 11 | 68 | 10 | 0 | 0 | 21 | 57,232 | 81.9 | 5.4 | 34.1 | 0.97 |
| busiest: worker-6 | 11 | 68 | 10 | 0 | 0 | 21 | 57,232 | 81.9 | 5.4 | 34.1 | 0.97 |
| busiest process: worker-0 | 14 | 67 | 10 | 0 | 0 | 23 | 56,903 | 83.4 | 5.3 | 33.5 | 0.86 |
| most withheld: worker-2 | 11 | 64 | 8 | 0 | 0 | 27 | 61,793 | 70.5 | 4.4 | 32.6 | 1.01 |
| client-0 | 0 | 65 | 10 | 0 | 0 | 25 | 56,773 | 85.3 | 5.4 | 33.7 | 1.07 |
| coordinator-0 | 4 | 64 | 9 | 0 | 0 | 27 | 60,862 | 72.9 | 4.9 | 34.3 | 1.09 |
| lookup-0 | 1 | 64 | 9 | 0 | 0 | 26 | 61,600 | 72.5 | 4.9 | 34.3 | 1.08 |

The workers' CPU time by thread pool: C2 CompilerThre 45%, execution 15%, C1 CompilerThre 14%, zaffre-rpc 10%, storage 4%, catalog 2%. Workers with a fault: none. Clocks are aligned within 0.3 ms. The probe took 0.8% of a core.
