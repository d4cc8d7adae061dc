# Overload and cold starts

[Admission by running work](admission.md) has replaced the rules for refusing queries that this entry describes.

## Problem

At three times the base rate, admitted dashboards took 19 s: admission refused an interactive query only when its wait reached 15 s. A backlog completes no more queries, and makes all of them late.
After a restart, 64 batch queries started beside the first dashboards.

## Refusing early

| option | decision |
| --- | --- |
| Refuse above a wait of 0.5 s | No. It refuses a burst of 3,000 queries, the first seconds of a new cluster, and the stall after a worker's loss |
| CoDel: refuse once the shortest wait has been too long for an interval | No. A stall looks the same, and at three times the capacity an interval of 1 s admits 2 s of backlog |
| Serve the newest query first | No. An admitted query is never dropped, so the old ones would wait without a bound |
| **Refuse while a backlog grows although queries end as fast as before** | Kept, in `InteractiveLoad`. The first refusal by the old limit starts the same state |

`OverloadTest` simulates these cases. With the rule on the workers' queue alone, 2,400 further dashboards a second on `host` gave 726 refusals, 14,596 timeouts and a median of 6.3 s.
The wrong guess was that the backlog forms before the workers. On two cores, the coordinator's log showed 24 s in the planner's queue, where admission, which follows planning, did not see it.
`PlanningBacklog` applies the same rule there.

## Cold starts

- **Batch queries yield.** Their limit starts at `coordinator.running_large_queries`, and rises over 10 s while interactive queries keep up. A limit of 0 was rejected: a flood of
  interactive queries would stop the batch work of other users. The effect of this alone was not measured.
- **Real statements.** A coordinator saves samples of its dashboards, and runs them after a restart. They bypass the registry, so they are in no log, history or query counter.
  A worker that restarts alone still has only the synthetic warm-up and its gradually rising share.
- **The AOT cache stays out.** It needs linked classes to gain more than [2 to 3 s of class loading](cold-start.md#the-ahead-of-time-cache-and-one-core), and the Vector API's incubator module disables those.
  Loading that module from the boot class path restores them, but needs experimental options and internal exports.

## Measurements

`benchmarks/live-lookups.py` on `host`, 32 cores, one run each. All checked answers, 61 to 80 in a run, were right.

| case | result | target |
| --- | --- | --- |
| 2,400 further dashboards a second for 30 s | 1,578 completed a second, none failed; the admitted ones had a p50 of 297 ms and a p99 of 1,781 ms | Under 1 s |
| The first 10 s after a restart, without saved statements | p99 732 and 634 ms with live profiles, and 442 with unchanging ones; 2,357 ms while the hypervisor withheld 31 CPU seconds; none refused | 500 ms |
| The same with saved statements, and later changes | 505 and 296 ms; none refused | 500 ms |
| A new cluster, which has no images | 9.9 s, and 294 dashboards refused | |

The capacity was not measured by itself, so the surge is only about 1.6 times what the cluster completed. Before these changes, a new cluster had 7.2 s and refused 173.
The refusals that follow the first one in a cold start may be due to the new rule, which then cuts the backlog at once. That was not separated.

## The thresholds at `a0f03ee6`

*Interactive* queries have their own queue, go first on workers, and have a reserved share of each resource. All others are
*batch* queries. A query is interactive if it expects at most 100,000 result rows and scans at most three times as many rows as
the 75th percentile of recent queries, or at most 500,000 for each worker. A row that a comparison with a literal is expected to
reject counts a twentieth. A backlog or a high rate of one application hardly moves that percentile. For a coordinator's first few
dozen queries, the limit is 5M rows. A worker demotes an interactive query that takes far more CPU than its rows suggest.

## Overload and starts

A burst of interactive queries, or a stall as after a start or the loss of a worker, only makes them queue, for up to a quarter of
`coordinator.max_queue_wait`. An *overload* begins at the first refusal, or when a backlog keeps growing for 0.3 s although
queries end as fast as before. Until 2 s after its last refusal, a query is `BUSY` if it would take longer than twice the usual
response time plus a 200th of `coordinator.max_queue_wait` (0.3 s). The workers stay busy, since as many queries as
`coordinator.running_small_queries` are always admitted. Users and applications with less than half of the mean demand are exempt.
The same rules bound the wait for the planner.

Beside interactive queries, `coordinator.running_large_queries` batch queries run at first. A small cluster raises that to its
full limit over 10 s, and halves the excess whenever interactive queries fall behind. Builds of table images have their own queue.

After its synthetic `node.warm_up`, a restarted coordinator runs samples of the interactive statements that its clients had
repeated: for at most that time again, and 1,000 runs. That compiles their code, and loads their images, columns and lookup rows.
It is ready afterwards, or at the first query of a client. The statements run as their users, in a default session, and their rows
are discarded.

## Expensive applications in an overload

The simulation had given all applications one cost. With costs of 0.2, 0.2, 0.6 and 3, fair queueing drains the expensive one's part of the backlog at a thirtieth of the whole rate. At three times the capacity, in `OverloadTest`:

| option | admitted p99 | verdict |
| --- | --- | --- |
| Also refuse by each application's own backlog and rate | 1,814 ms | That rate varies sixfold, because an application within its share of the permits bypasses the queue |
| That for every application with a standing backlog | 1,504 ms | The same |
| Queue with the mean cost | Over 1 s for 6% | One application can still hold most of the backlog |
| **A user's applications with typical demand queue in order of arrival** | 888 ms | Chosen. Users still share by cost, and small applications still overtake |

A refusal also followed the planning, which takes the coordinator's CPU from the admitted queries. For 200 ms, the check that has refused a repeated statement now runs before the planning of its next instances.

**A wrong capacity.** The closed loop of `saturation` completed 551 dashboards a second beside its 180 analysts. At three times that, the same cluster completed 1,443 with an admitted p99 of 898 ms, and its median fell to 40 ms after 30 s.
The benchmark now takes the capacity from an open loop.

**The result on `host`** (`e8193135`, 16 cores for the nodes, one run, 125 right answers). The probe ran while the nodes were still compiling, and found only 1,043 a second. Of the 3,130 a second that followed for a minute, 1,929 were completed and none failed;
the admitted ones had a median of 355 ms and a p99 of 1,421 ms. The coordinator used 4.8 cores. **So the target of 1 s is missed, at about 1.6 times the capacity, and three times is still not measured.** Whether the tail is the onset or the
sum of the planner's and the workers' backlogs was not separated.
