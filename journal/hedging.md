# Hedging and partial retry

Problem: every query waited for every worker, and any failure repeated the whole attempt. One of eight workers that was
stopped for 300 ms in every 400 raised the dashboards' p99 from 67 to 340 ms.

All figures are from one shared host, whose other load moves them by 20% or more.

## Who chooses the alternative

| option | verdict |
| --- | --- |
| Each consumer buffers the alternatives of each input and commits one | Not built. It is cheapest for a scan below the root, but D2 and D4 end in a task on a worker, trees have relays, and the consumers of a shuffle must agree. Each of those needs retained output and a protocol of its own |
| A second attempt from the start | Not built. It repeats every scan |
| A second attempt that replays the first one's retained output | Chosen. One rule derives it for any layout, only the coordinator decides, and one compare-and-set at the root commits. It repeats the fixed cost of the workers that replay, and a shuffle's second half |

The response to a start used to gate the root task. It now says that the scans have ended, so finding stragglers adds no
message to a punctual query.

End markers cannot list 7M split ids, so they carry a count and a sum of hashes. The hash of id `i` is `mix(i + 1) - mix(i)`,
which makes the expected sum of a whole table one subtraction.

## Hedging against choosing replicas by latency

`benchmarks/slow-worker.sh`, 80 dashboards/s, 16M sales, eight workers, everything on four cores; p99 in ms of 10 s, three
alternating runs. c5c732c has the switch for the middle two rows, which the next commit removes.

| policy | undisturbed | one worker stopped |
| --- | --- | --- |
| Neither | 67, 70, 65 | 356, 336, 334 |
| Backups alone | 95, 76, 61 | 389, 397, 330 |
| Avoiding a late worker alone | 120, 63, 74 | 327, 120, 161 |
| Both | 119, 69, 73 | 90, 91, 74 |
| Both, with the final penalties and no aggregate cache (neither: 65 and 350) | 71, 40, 68 | 80, 56, 61 |

Backups alone fail because three queries in four are late, far beyond any budget. Avoidance alone pays a whole stall each
time that it tries the worker again. Together, backups make those trials cheap.

Undisturbed, 0 to 2.6% of the queries had a backup, which costs less than a query. Worker CPU varied more than that between runs.
A smaller fan-out was not compared.

## What went wrong

| finding | change |
| --- | --- |
| `saturation` on three one-thread workers: 1,330 to 1,390 dashboards/s, against 1,670 to 1,930 without hedging. A penalty began at 100 ms and grew after any lateness within 1 s, and at saturation some worker always has a backlog | The first penalty is the late attempt's duration, and only the next 30 attempts can prolong it, because a drained worker is fast and a faulty one is not. Then 960, 1,570 and 1,940, against 1,170, 1,720 and 1,720 in the next run |
| 500 workers in five processes that were short of heap: failures started 1,215 backups, and none committed | Backups after failures are budgeted too |
| A worker that reached only its coordinator acknowledged its scans, and D2 and D4 waited 5 s | Consumers name the producers that they have no message from |
| A silent worker kept its splits while their replica was merely avoided | Silent ranks below avoided |
| A suspected connection between workers stayed in use, so queries retried up to 21 times in the 4 s after a partition had ended | New attempts open another connection |

With four workers cut off from their peers in turn, 6 s apart, some D2 and D4 still took 5.5 s in two of the four partitions.
The cause is not known.

The detector of [large clusters](large-clusters.md), which needed a sixfold slowdown, is removed.

## Wide queries

The rule "three times the median tail" suits a few workers, whose median attempt has no straggler. Among 300, the median tail is already that of a straggler, so backups came too late, and a budget of 5% of the attempts
ignored that a backup starts on about 40 of those workers. A relay that did not respond also cost a second delay before it was replaced.

`AttemptRaceTest` simulates 600 queries on 300 workers with the real layouts. A scan takes 8 ms at the median, and one in a hundred 50 ms, both log-normal. **This is a model:** its replicas are as fast as the primaries, and a backup costs the others nothing.

| policy, cumulative | p50 / p90 / p99, ms | backups |
| --- | --- | --- |
| Before | 107 / 305 / 592 | 25 |
| A relay has half of the delay to name its stragglers | 100 / 268 / 446 | 41 |
| An attempt earns a hedge's share for every 32 workers, and the factor of the tail falls from 3 to 1 at 96 workers | 74 / 86 / 160 | 396 |

A child that is the only worker of its row with tasks is no longer asked for its stragglers, which saves that wait in narrow queries on large clusters. The simulation does not model it.

A cold start uses up the burst of 100 hedges, and so makes the delay eight times as long. At five dashboards a second, the budget would need many minutes to replace them. It now also gains a hedge each second.
On three local workers with `layout.sql` and the view for D3, one of which was stopped for 500 ms in every 2.8 s, the slowest query took 396 ms, and 38 checked answers were right. That one run preceded the refill and had
a p99 of 353 ms, on a host where the undisturbed p99 was 307.

### On 300 machines

The Flight Recorder ran on four coordinators and 20 of the workers for one minute of warm dashboards at 20 a second, on `6657222f`. D3's times, from the creation of its root task:

| event | p50 / p90 / p99, ms |
| --- | --- |
| The start arrives on a worker, beyond that worker's fastest | 6 / 17 / 47 |
| A relay has the rows of its nine workers | 88 / 195 / 347 |
| The root has all rows | 228 / 395 / 538 |

A worker's median scan took 34 ms: 5 running, 9 preparing or waiting for its core, and 20 blocked, nearly all for lookups. In the slowest 3% it was blocked for 73 of 110 ms. Five of the 20 workers were the last in 55% of the queries.
A worker that waited for lookups was never replaced within a second, so the stragglers were neither hedged nor avoided. Each deadline also asked all 300 workers whether they waited.

Waiting workers now count as late if they are at most a sixteenth of the attempt's, because a slow store would delay more. Only children that have not acknowledged are asked. The width of an attempt shortens its whole delay,
and not only the part that follows from the tail. **These three changes were not measured by themselves.**

### Backups that do not help

Where all workers are short of CPU, no backup helps. With 100 local workers on four cores, the wider budget (`a3d3cfdf`) and two hedges a second started 328 backups for 1,800 queries, of which 15 committed. So width no longer earns
hedges; instead, a backup that commits gets more of its token back. 20 queries a second then had 45 backups in 460 queries, against 8 on `a0f03ee6`. In 300 simulated queries it gives 69 / 88 / 158 ms with 207 backups, so the gain remains.

## Fixed costs

Profiles at 200 dashboards/s on eight workers are flat. On a worker, starting an attempt is 20%: creating operators 7,
decoding 4, choosing splits 3 and the layout 2. On the coordinator, running attempts is 17%, planning 11%, and system calls and
thread wake-ups 30%. None of that was reduced.

Every node kept each finished attempt's stream table for 30 s. Dropping it after the last end marker took the survivor space from
3 or 4 MB to 1 or 2; the pauses varied too much to show a gain.

## The rules at `a0f03ee6`

An attempt is one try to run a plan on one layout. Workers retain a copy of what the tasks of an interactive attempt send: up to
32 MB or 1/64 of `worker.memory_limit`, until the release or for 15 s. When a worker is late or fails, the coordinator starts a
backup attempt beside this primary one. `BackupLayout` derives its tasks:

| task of the primary attempt | in the backup |
| --- | --- |
| A scan on the replaced worker | The other holders of its splits scan them |
| A relay, reducer or single task on that worker, or one that depends on its rows | Runs again, on another worker if need be |
| Any other task that feeds those | Replays its retained output. A scan without one runs again |
| The rest | Take no part |

Each attempt has its own streams and its own root task, which holds back up to 256 KB of output. The first root that finishes, or
that has more output and whose scans have all ended, commits; the other attempts are released. So a result never mixes two
executions of a task.

| decision | rule | class |
| --- | --- | --- |
| An attempt is late | Half of the coordinator's children have finished their scans at time `t`, and there is no result after a further `t / 2` plus three times the usual remaining time of that statement shape, or 10 ms if that is more | `HedgePolicy` |
| Who is replaced | The workers whose scans have not ended, whose rows do not arrive, or that do not respond. If there are none, every relay, reducer and single task moves | `AttemptRace` |
| A worker is lost, rejects its tasks, or fails on its disk, a file or a lookup | A backup starts at once. After three backups, the whole attempt is repeated | `AttemptRace` |
| Budget | `query.hedge_budget` percent of the attempts, plus a burst of 100; a backup that commits counts half. The delay grows up to eightfold as the burst is used up | `HedgePolicy` |
| A backup has committed | Interactive queries avoid the replaced worker for as long as that attempt took, and eight times as long, up to 20 s, each time it is late again within 30 attempts of its return. At most 1 + 1/16 of the workers are avoided | `StragglerPenalties` |

A backup needs memory and spill space beside its primary attempt. So a query that starts again for lack of either has no further
backup, and one that exceeds a limit beside a backup starts again. Batch queries, image builds (subqueries included) and
`EXPLAIN ANALYZE` have no backups. `zaffre_backup_attempts_total` and `zaffre_backup_commits_total` count the backups of a
coordinator.
