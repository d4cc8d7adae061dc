# Lookups on 300 one-core workers

## Problem

On 30 machines, [copies of caches](lookup-cache-copies.md) did not cure a restart under load. On 300, every D3 timed out at 60 s, with 270M keys through eight owners and the store nearly idle.
Each figure from those machines is one run, on hosts that gave a worker about half a core.

## Causes, and what replaced them

| cause | change |
| --- | --- |
| Tasks claimed millions of keys, which stayed in the owners' queues after the copy had delivered them | A queued key is first sought in the cache again. That row counts if a barrier followed the claim |
| Eight owners, which also relayed barriers | A quarter of the workers, up to 64, which have no other role |
| The copy ran level by level, with a barrier for each response and up to 12 children | It streams down a tree of fan-out 3. Rows are current at a checkpoint 250 to 500 ms old, and the receiver asks again for keys that changed since |
| Each set of columns was copied, and shared the memory | A cache with more columns replaces a narrower one, unless that has over four times its pages |
| A scan delivers one key range after another, so the first ranges took all pages of the budget | The receiver first grows evenly to the sender's page count |
| A parent that was 50 ms late caused a switch to one that had just reported a gap | Such a switch waits 2 s |
| A few keys of each batch went to the slowest of many owners | They are read from the store. Their keys then travel up the tree, and its root reads them once more for everybody |

**A wrong guess of the earlier entry.** It blamed the lasting 0.2% of misses on `RecentChanges`. One sale in a hundred has an absent customer, and each customer has an absent twin,
so the working set is 40M keys, half of them 100 times rarer. A cache is therefore never complete, and eviction now takes absent keys first.

`benchmarks/cold-lookups.py` with 100 workers on 32 cores, 100M sales with 13.4M distinct keys and 1,000 changes a second; three alternating runs, all checked answers right:

| build | store keys for each distinct or changed key | keys through owners | gaps | first join of all sales | dashboards' p99 in two windows of 10 s |
| --- | --- | --- | --- | --- | --- |
| `a0f03ee6` | 1.16 to 1.60 | 167 to 212M | 11 to 33 | 33 to 51 s | 19 s to a timeout; 4.7 to 13.7 s |
| `e832b8ce`, with the changes above | 1.06 to 1.10 | 52 to 54M | 0 | 33 to 48 s | 12 to 19 s; 2.1 to 11.6 s |

The host's cores bound both, and the second build copied ten times the rows meanwhile, at 43% more CPU time. No change was measured by itself.

## That build failed on the machines

Ten relays exhausted their heap, and the store served 520M keys. The local test had shown neither.

| cause | change |
| --- | --- |
| Overlapping barriers have the same start, so a late relay encoded its backlog for each of hundreds | Only one response to a follower may exceed 16 KB, and rounds are spaced by a quarter of the oldest one's age |
| Requests for keys that owners already had saturated them, timed out and fell back to the store, while the copy ran at 170,000 keys a second | Such keys and fallbacks count as in flight until the copy has caught up, for at most 10 s |
| A follower fell out of its parent's log, scanned the cache, and fell out again: up to 75M keys copied (inferred from that count) | A parent stops copying while an active follower lags by 3M keys |
| Copies and owners took the core from dashboards | Their threads pause between steps while interactive tasks run, for up to seven times the step |
| D3 and A2 on views that are hashed by customer waited for all 20M keys, although a worker needs 1/300 | The planner marks such joins. Above eight workers, they read the store and start no copy |

With `6657222f` and `benchmarks/store-customer-view.sql`, dashboards alone had a p50 of 104 ms and a p99 of 493 ms in the first minute after a restart, and none failed. Beside 1/16 of
`steady`, nothing failed either, but **the copy took five minutes**, during which the p99 was 1 to 11 s and A3 and the exports waited. D3 without that view was not measured again.

## Options that were not built

| option | why not |
| --- | --- |
| Every worker owns a share, and there is no tree | 90,000 links, a dozen keys in a message, and each miss waits for the slowest of 300 |
| A cache on disk | A restart is a gap in the change stream |
| A low scheduling priority for the copy | It would hold the cache's lock while it is preempted, and batch tasks would starve a whole subtree |
| Sending packed entries with their dictionaries | A copied key costs the sender 200 ns and the receiver 320 on a busy host, with a flat profile. This might take 40% of that, and is the next step |

## Barriers

Warm, a task of D3 waited 42 ms on average and the slowest 180, for a barrier through two levels of workers and a store request for its few absent keys.

Above 32 workers, each now asks one coordinator, which follows the store and began the barrier at the query's submission. The tree of workers remains its second parent, for a
coordinator that is lost, cannot reach the store or has an earlier release. The price is that every coordinator reads each changed row, so with more than two the store serves changed keys more than twice.

`02f6a573` had this as a setting, with two coordinators as the parents. With it and `lookup.max_small_requests=3`, the tasks of a D3 waited 4.6 s in all instead of 7.8, and at 20 dashboards a second D3's p50 and p99 went from
247 and 561 ms to 211 and 467. That is one run, of a build with other changes too, and one gap was counted and not explained. The final form ran only on one host, and that setting's default stayed.

A worker learns its peers from its first task, but may be an owner before. In a local run with 100 workers and few files, the store served 3.1 times the distinct and changed keys, because each idle owner followed it.
Such a worker now follows a coordinator, and the same run gave 1.2 times. Those were one run each on five shared cores, with right answers; in the second, on a busier host, one dashboard timed out.
An idle worker still copies nothing, so the workers below it in the tree fill their caches through the owners.
