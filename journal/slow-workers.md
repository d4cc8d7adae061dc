# Slow workers and uneven readers

Problem: on 300 one-core workers whose lookup caches were still filling, `922f5f97` ended a typical D3 on half, 90% and the last of its workers after 84, 591 and 1,987 ms, while the
median worker was 55% idle. Backups started after 500 to 2,100 ms, on 65 to 115 workers. D2 always ran on the same 16 workers.

## What the recording showed

About 70 workers had no idle time for seconds at a stretch, and a scan of 10 ms then took seconds. The slowest of them were the owners of
lookup keys, which packets saturated. That cause has its own fix, but any large cluster has some such machines. For the 177 recorded D3, p50 / p90 / p99 in ms:

| without the workers of the highest median | the slowest scan | the tenth slowest |
| --- | --- | --- |
| None | 1,912 / 6,360 / 15,258 | 620 / 3,465 / 8,192 |
| 20, about the most that could be avoided | 1,704 / 5,907 / 11,883 | 342 / 2,230 / 3,864 |
| 80 | 277 / 1,162 / 2,371 | 121 / 208 / 283 |

So two remedies are needed: avoid up to a quarter of the workers, and hedge the ten or so that are late by chance.

## Backups

| flaw | change |
| --- | --- |
| An attempt was late at its shape's median tail. Where most attempts have a straggler, that is the straggler's time | Above 32 workers, scans are late at a multiple of the attempt's own quorum: 1.27 at 300. The median tail still decides when consumers move, because a long second stage is no fault |
| D1 on four workers and D3 on 300 could share one shape | The width is a part of the shape |
| All 32 relays replayed their output | The coordinator keeps up to 256 KB of the root task's input, and feeds it to the backup's root task |
| A replica sent its rows to the straggler's relay, which is in neither its row nor its column, so the connection was new or cold | The straggler's row and its replica send to the coordinator, which also starts them directly. A bucket's reducer follows its scan to the replica |
| Both replicas got a task, although one reads a bucket | Only the readers do |
| The budget counted attempts, whatever their size | It counts one token for every eight workers |

**These figures are from a model.** `SimulatedCluster` ran the real race and layouts with the recorded scan time of each worker in each D3. A replica takes as long as its own
scan of that query, a replay a twentieth of that, and a backup costs the others nothing. It has no penalties. In the second pair of columns, the 70 slowest workers instead take 1.6 times the
time of a random other one, as an estimate for avoiding them.

| design, cumulative | as recorded, ms | workers of a backup | without the 70 slowest, ms | workers of a backup |
| --- | --- | --- | --- | --- |
| The earlier deadline and layout | 1,891 / 5,294 / 8,392 | 81 | 400 / 693 / 909 | 52 |
| The new layout | 1,581 / 3,272 / 6,247 | 47 | 400 / 685 / 860 | 18 |
| The deadline at 1.43 times the quorum | 899 / 3,370 / 8,000 | 52 | 295 / 541 / 947 | 39 |
| A next search after the quorum's time, instead of that plus the delay | 901 / 3,335 / 6,418 | 52 | 296 / 529 / 833 | 38 |
| **The deadline at 1.27 times the quorum** | 893 / 3,933 / 14,175 | 54 | 298 / 526 / 827 | 43 |

The first row is near the measured p50 of 1,860 ms. A p99 is the second slowest of 177. With random pauses instead of the recording, a backup had 10 workers instead of 44.

The last step exhausts the budget if a quarter of the workers stay slow and are not avoided. It was chosen by a later recording of 182 D3 on the fully warm cluster, whose last worker was a different one each time:

| design | warm, ms | backups | workers of a backup |
| --- | --- | --- | --- |
| The earlier deadline and layout | 136 / 235 / 303 | 58 | 43 |
| The deadline at twice the quorum | 135 / 216 / 327 | 81 | 11 |
| At 1.43 times | 124 / 175 / 256 | 153 | 20 |
| **At 1.27 times** | 119 / 168 / 229 | 176 | 31 |

So a warm D3 now usually has a backup, which adds a tenth to its starts and messages while the budget lasts.

I expected the smaller backup to be the main gain, and it changes the latency little. A hedged query takes over twice the time of its quorum, which is itself over twice the median scan.
So hedging cannot make up for scans that vary that much on healthy workers.

Not built: a relay could replay what it has received, which would leave two workers for each straggler. It needs the retention on every worker, for a saving of packets only.

## Avoiding workers

A penalty still needs a backup that has overtaken the worker. That compares a worker with its replica at the replica's present load, whereas a threshold on reported latency would also flag each
replica that has just got a second bucket ([three such policies failed](large-clusters.md#stragglers-three-attempts-all-removed)).

- An early backup replaces workers that finish a moment later. One more search at its commit limits the penalties to those that are still late.
- A penalty reaches 5 s after about three consecutive overtakes. Up to a quarter of the workers can have such a penalty, against a sixteenth for shorter ones, and batch queries avoid them too.
- The bucket of an avoided or lost worker went to its second holder, which then had twice its load. It now rotates among the least loaded holders, for 1.5 times. Both then cache it.

## Few buckets

Reading a bucket on any holder would have gained nothing by itself: consecutive buckets started at consecutive workers, so the replicas of 16 buckets were on 18 workers. New layouts space them around the ring.
`BucketRotation` then gives each scan the next of a bucket's holders, which spreads D2 over 48 workers, and the D2 of one burst over different ones. A replica takes part only if it reads no other bucket of the table,
so no worker caches more than a first holder does, and tables with a bucket for every worker are unaffected. An existing table keeps its placement.

The rotation skips a holder that is slow only if two others remain. Choosing the least loaded one by heartbeats was rejected without a trial: their latency is a mean over hundreds of scans, so all coordinators would overload the same holder in turn.

## Cold routes

On the test's network, a packet to a peer that has had none for 30 s is delayed, and neighbor tables and NAT gateways behave similarly. Each query draws its relays, so at a few queries a second some of its 268 pairs were
probably that cold. The kernel now probes a connection after 15 s of silence. That is at most twelve packets a second each way for a worker's 184 connections, and wakes no thread of the node. A query on at most `exchange.fan_in` workers also
starts without relays, and its messages wait for no others: a typical D1's root task ended 9 ms after its last worker. **None of these was measured by itself.**

## What a query costs besides

The suspects were the layout that every worker builds, the bytes for each worker in a start, and the hand-offs between threads. **None was changed, because each is small.** Among 100 local workers at 20 dashboards a second, on `922f5f97`,
as shares of the workers' CPU samples: building the layout 0.4%, decoding the specification 0.5%, choosing splits 0.4%, creating operators 1.2% and running tasks 6%. Sockets, timers and the lookups' change feed had most of the rest, and
run also without a query. Relays forward a start before they decode it, rows and their end marker are one message, and a finished query has no release.

64 local workers with `exchange.fan_in=8` and the five views ran each query 300 times, one at a time. The counts are for one query and all workers, less those of the idle cluster. The second figure is from `f42dd65d`, which also has other changes to lookups and plans.
The host's load average was over 100 on 32 cores, so CPU times varied more than they differed, and are omitted. Each cell is one run.

| | D1 | D2 | D3 | D4 | idle, each second |
| --- | --- | --- | --- | --- | --- |
| Messages that workers send | 13; 11 | 56; 61 | 209; 183 | 39; 11 | 780; 549 |
| Their write calls, wake-ups of event loops included | 18; 15 | 93; 103 | 371; 315 | 94; 21 | 1,746; 1,046 |
| Time slices of their network and execution threads | 22; 14 | 96; 124 | 284; 218 | 81; 26 | 4,200; 3,609 |
| KB that they receive | 21; 13 | 110; 88 | 133; 99 | 56; 21 | 1,970; 620 |
| Messages that the coordinator sends | 6; 7 | 8; 12 | 52; 51 | 18; 8 | 613; 458 |
| Messages of the busiest worker | 2.2; 1.8 | 4.5; 1.3 | 9.8; 8.4 | 1.9; 0.4 | |

A D3 so costs a worker three messages and under 2 KB. An idle worker's network thread wakes about 60 times a second, half of that for the timers of the heap monitor and the memory arbiter.

A load's shuffle still sends every reader's fragment to every worker. During a day's load on 300 machines, its coordinator sent 0.6 MB/s more than the idle ones, and each worker 5 MB/s of rows. A view of 300 workers is about 10 KB, once for each worker
and change of membership. Both grow with the square of the cluster, and were left.
