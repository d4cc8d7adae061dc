# Dispatch and shuffles in large clusters

Problem: a coordinator encoded one start message for each worker, listed every split for each query (300,000 at 1,000
workers), and every worker sent a partitioned aggregation to up to 64 reducers. On 30 real one-core machines that was 155
coordinator messages and 18 ms for a dashboard query, and both grew with the cluster.

All figures here are single runs on shared virtual machines; [Scaling](../docs/scaling.md) describes them.

## Who computes the layout

| option | verdict |
| --- | --- |
| The coordinator computes all task groups, and relays pass on the parts of their subtree | Not built. Messages follow the fan-out, but bytes and CPU still follow the workers |
| Every node derives the layout from one specification | Chosen (baf68d5). The specification has three bytes for each worker. Deriving it is 1.4 to 2.2% of a worker's JVM time at 300 |

Addresses and file holders change seldom, so they are in a view that a worker fetches once. Health changes often, so it is
in the specification. Workers prune their own splits and count the pruned ones, and the root compares the sum with the
table's split count. That also checks that all holders applied the assignment rule alike.

## The shape of the trees

A random tree for each query spreads the relays' work, but every worker ends up connected to every other, and on these
machines the first packet to a new peer can take seconds. In a grid, a query draws only a column. A worker among 300 had 184
connections: two for each peer of its row and column, the coordinators, the lookup shards and its broadcast and replica
neighbors.

For A2, 64 reducers would each receive about 150 MB for each query from 1,000 workers (calculated), over a link of 47 MB/s.
Two hops send the rows twice, but spread them over all workers, and the relay combines: D2's 527,000 partial rows became
373,000. With one column the same code is a gather tree followed by a partitioning, which is what a mid-sized query needs.

Dashboards alone, with `exchange.fan_in=100000 exchange.max_partitions=4096` for the flat topology, which also shuffles in one
hop. Messages and CPU are for each query, summed over the coordinators, heartbeats included:

| workers | topology | rate | p50 / p99, ms | messages | of which heartbeats | CPU, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 30 | Flat, the default at that size | 80/s | 84 / 258 | 144 | 8 | 8 |
| 297 | Tree | 30/s | 110 / 231 | 562 | 400 | 48 |
| 297 | Flat | 30/s | 279 / 591 | 1,730 | 400 | 76 |

The flat run's coordinators had been up for 30 s and the tree's for five minutes, which favors the tree. Four queries of
the flat run timed out in its warm-up.

## Overload

The first runs did not degrade; they collapsed.

| finding | change | effect |
| --- | --- | --- |
| 30 workers, 80 dashboards/s: one slow worker rejected attempts for memory, and each retry cost every worker a start and a release. 1,959 coordinator messages for each query | Rejected queries retry one at a time (33a8200) | The same rate ran with a p50 of 84 ms and a p99 of 258 ms, and 144 messages. Compiler flags, fewer reducers and a longer warm-up came in the same build, so this is not its gain alone |
| "Small" meant 5M scanned rows, so from 50 workers on, dashboards were large | The limit is per worker | Not measured alone |
| 300 workers, `steady`: up to 700 tasks waited on a worker, and the collector took 17% of its JVM's time | Attempts wait on the coordinator (c3a3edf) | At most about 50 to 125 tasks, and 10% |
| Three large attempts for each coordinator, with straggler avoidance: dashboard p50 2.3 to 4 s | One, without avoidance | 0.28 to 0.37 s. The two changes were made together |
| With one, large queries finished at about 1.2/s against 1.9/s offered, with idle CPU, probably because an export holds its turn while it waits for the coordinator's link | Two, as a setting | Beside 30 dashboards/s, analysts waited 6 s (p99 52 s) instead of minutes. Two was not measured beside 80 |

## Stragglers: three attempts, all removed

Under the same load the median machine was 42% idle, and one in twelve under 20%, with 10 to 22% of its time stolen by
the host. Every query waits for those. Workers reported how long their task queue had been standing.

| policy | commit | result on 300 workers |
| --- | --- | --- |
| Avoid a worker while its queue has stood for 100 ms more than three times the median | 4912c06 | Dashboards alone: p50 214 and p99 744 ms, against 212 and 750 without. In `steady`, 30 workers were always avoided, a different set each time |
| Avoid the slowest tenth for 5 minutes, but never two neighbors | Not committed; it preceded the next | p50 20 s. A slow neighbor of an avoided worker got its splits and its relay work, and could not be avoided itself |
| Avoid only a mean backlog above 400 ms, for 2 minutes | c3a3edf, removed in 4ad2845 | p50 22 s, with 20 workers avoided and more following |

I expected the replicas to absorb the work. But a date's splits of one worker have their copies on one or two neighbors, so
those get 50 to 100% more, at first from Parquet, and at 60% utilization that saturates them in turn. Hedged splits would
add work in the same way. Shifting load needs replicas that are spread more finely than files, or more idle CPU.

## The collector on one core

G1's concurrent threads took 7% of an overloaded worker, so 4912c06 let the JVM choose the serial collector. Its full
collections paused for 350 ms. One every 20 minutes on each worker would delay a third of the queries of 1,000
(calculated). 922d7c3 went back to G1, whose pauses averaged 17 ms.

## Where a dashboard's time goes

A worker among 300 spends 2.4 to 2.7 ms of JVM time on a dashboard query once it is compiled. A run in which every attempt
failed at decoding measured the messages alone, heartbeats included: 0.85 ms. Starting the tasks is about 0.5 ms (choosing
splits, decoding, layout and operators, a quarter each). On a development machine at 1,500 queries/s, the whole of a small
fragment was 0.32 ms, so most of the difference is cold processor caches and slower system calls. The compiler needs about 120 s of
a worker's one core, during which it sustains about half the rate.

## Packets, not messages

On 30 machines in a tree (`exchange.fan_in=6`), dashboards alone used 30% of a worker, and half of that was the event loop, the
tunnel and the kernel. I had planned to cut the five messages of a query to three. But a dashboard's ten tiles arrive together,
so letting them share relays and packets saves more, and needs no new protocol.

| 80 dashboards/s | p50 / p99, ms | JVM ms for a query on a worker | a small fragment, ms |
| --- | --- | --- | --- |
| c489a55, two coordinators | 93 / 302 | 2.5 | 0.72 |
| 6c538ee, two coordinators | 72 / 146 | 1.9 | |
| 6c538ee, one coordinator, so that a burst stays together | 68 / 140 | 1.8 | 0.36 |
| Flat, 5d0276c, one coordinator, on 30 other machines | 50 / 135 | 1.7 | |

So the flat topology stays the default up to 32 workers. It costs the coordinator 140 messages and 7.2 ms a query, against 37 and 3.6.

6c538ee also has `-Xms`, so the gain in p99 is not that of batching alone. G1 had shrunk the heap to 140 MB, and then marked for
150 ms, with a 30 ms pause, after every third young collection.

A shuffle keeps its own column, because several of them would overload a shared one. Heartbeats became the next largest
source of packets, and are now up to 1 s apart. An idle coordinator still uses 0.14 cores at 300 workers and 0.28 at 1,000.

With the whole mix the same 30 workers had 114 / 479 ms, and 87 / 224 at 3772ff8. That step has three changes: [smaller
frames](frame-encoding.md) and cached columns (cache misses fell from 2.3% to 0.5%), four times the weight for short queries, and a
receive window of 1 MB on one core, where receiving preempts every task.

## 300 and 1,000 machines

| finding | change | effect |
| --- | --- | --- |
| With one coordinator for all dashboards, 24 turns are used up at a latency of 300 ms | 80 small and 4 large turns | Not measured alone. For the first run at 300, I restarted the dashboards' coordinator with them in the warm-up |
| A query with 32 relays nearly always includes one of the slowest machines | Slow workers are not heads, reducers of small shuffles or single tasks (0abf76e) | p50 of about 120 ms outside a stall, against 140; no clear gain in p99. The build had other changes too |
| After a kill, a neighbor probably used up its CPU budget for short queries | A burst of 4 s instead of 1 s, in the same commit | 4.3 s, then 1.3 s |
| All queries slowed to about 20/s for 15 s. No worker was silent; one had a young pause of 465 ms | `StragglerDetector` (5d0276c) | At 1,000 it fired during the cold start, and once in `steady` for a worker 30 times slower, where the worst query took 3.2 s |

Substitutes for slow workers stay on the grid, since a new pair of peers can take seconds. The straggler rule differs from the
three that failed: it needs a sixfold run time and not only a backlog, and avoids one worker in 20 s.

At 1,000, two stalls of 20 s remained that it does not cover. One had retries and no logged cause. In the other, a worker's
connection to a lookup shard timed out. The tunnel reported unresponsive pairs of nodes at times; a client that opened connections to all
1,000 nodes at once lost half of them.

Local runs of `many-workers.sh`, one query at a time on 12 cores, with 400 right answers each. At these rates most of the
coordinator's cost is heartbeats:

| workers | dashboard p50, ms | queries/s | coordinator messages / CPU ms for each |
| --- | --- | --- | --- |
| 100 processes | 56 to 78 | 6.5 | 301 / 30 |
| 100 in 10 processes | 38 to 48 | 8.5 | 265 / 34 |
| 1,000 in 10 processes | 150 to 180 | 3.9 | 741 / 82 |

Not tried, in the order of their expected gain:

1. Move queries off a worker that alone cannot reach the lookup store, and log the cause of each retry.
2. A fixed young generation. On slow machines the 20 ms pause goal shrank it to 20 MB, with a pause of 12 to 37 ms every 0.8 s.
3. Let few of an export's streams send at a time. 1,000 initial windows are 64 MB toward one link, and E1 ran at a third of its speed
   on 30 workers. Packet loss is my guess; it was not measured.
4. Check the lookup version beside the scan. D3, which waits for it and for the store, has a p50 100 ms above D1's at 1,000.
5. Scan each small query on half of the workers. It would halve the fixed costs, but needs twice the column cache.

## The design at `a0f03ee6`

A coordinator numbers its workers in a `ClusterView`. A worker fetches each view once, so a query's messages hold no addresses. A
scan names each remaining part of its table by the id of a `PartPlacement`, whose files a worker fetches once for all table
versions and views. `ReplicaIndex` keeps each worker's difference from its assignment, so a [report](../docs/storage.md#replicas)
costs what it changes. `WorkerGrid` cuts the view into `exchange.fan_in` rows, and each query draws a column.

| traffic | route |
| --- | --- |
| Start, progress and release | From the coordinator to the query's column, one worker in each row, and on along the rows |
| Partial aggregates, top-N rows and sorted runs | The reverse; the workers of the column combine or merge their row's |
| A partitioned aggregation or sort, above `exchange.max_partitions` workers | Along the row to a relay, which combines, then along the relay's column to the reducer. The number of relays and reducers follows the estimated rows |
| The rows of a large unordered result | From each worker straight to the coordinator |
| Heartbeats and failure reports | From each worker straight to each coordinator |

So a coordinator exchanges a query's messages with at most `exchange.fan_in` workers, and a worker with its row and its column. A
cluster of up to that many workers is flat, and one of more than its square gets further levels.

In a tree, a packet costs more than a small task. So small queries that start together share their relays, and their messages wait
up to `transport.batch_delay` for each other. A coordinator sends them once no other query is being planned, and a worker once its
short tasks are done. Workers report how long their scans take, and one that takes 20% longer than the median is spared relaying
where the grid has another choice.

A hash exchange whose keys include the hash columns of its largest scan has its reducers on the workers that read those buckets
(`BucketShuffle`). Each attempt decides this from the files' readers, and otherwise shuffles.
[Distributed plans](../docs/architecture.md#planning) has the rules.

An interactive attempt whose root has the end markers of all tasks gets no release. Each later start and heartbeat response has a
bitmap of such attempts (`FinishedAttempts`), by which a worker frees their retained output. A satisfied limit, a failure, a
backup or a request for statistics needs a release.

A waiting task and a rejection cost something on every worker, so attempts wait on their coordinator (`AdmissionQueue`). It runs
`coordinator.running_small_queries` and `coordinator.running_large_queries` at a time, and more in a small cluster. An attempt
releases its permit when it waits for its client or the lookup store, or after 10 s. [Sharing a cluster](../docs/workloads.md) has
the policy: `FairQueue` orders whatever waits, and `UsageLedger` divides whatever is held.
