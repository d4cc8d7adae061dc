# Runs of the fault audit with views and live profiles

## The checker's tables and rules

| name in the report | promise | check |
| --- | --- | --- |
| `EXACT_ROWS` (1) | A query returns exactly its rows, in `ORDER BY` order, or fails with an explicit error. | Each page of an ordered result, and the sum of the pages of an unordered one, has the hash that an oracle computes from the data generator's parameters. |
| `EXACT_PAGES` (2) | A page has exactly the requested rows unless the result ends, and only the last has the end flag. | Size and flag agree with the request, the status and the oracle. Every eighth fetch is repeated and must return the same rows. |
| `SPOOLED_RESULT` (3) | After `SPOOLED`, all workers and the lookup store may die. A coordinator's death fails its queries cleanly, unless they are [durable](../docs/results.md#restarts-of-the-coordinator). | After `SPOOLED`, only a fault of the query's own coordinator permits an error. |
| `RELEASE` (4) | Workers free a query within 5 s of `SPOOLED`, whatever the client's pace, and within 15 s of losing its coordinator. | The release time in each query's status. For an interactive query that is the end of its tasks; its retained output follows within one heartbeat. The nodes' memory, task and spool gauges must be zero whenever no query needs them. |
| `ADMISSION` (5) | A full spool refuses new queries with `BUSY`, and drops no admitted one. | No admitted query fails for lack of space or memory. After `PAGE_TOO_LARGE`, a smaller page succeeds. No query is refused while none is open. |
| `NO_HANG` | No request waits forever. A query that cannot run fails after at most 30 s of waiting, plus a [bounded number of attempts](../docs/architecture.md#failures). | No wait for a response or a page reaches `--timeout`, or 30 s during an outage of the workers or the lookup store. |
| `RECOVERY` | With a replica of each file alive, a query survives the loss of a worker. A node with an old, empty or damaged disk catches up. | Every error needs a fault that permits it. Every restarted node must serve again, and every coordinator must answer after the last fault. |
| `CURRENT_READS` | Every statement on every coordinator sees each change that was confirmed before it, or gets a retryable error. | A query, `SHOW TABLES`, `EXPLAIN ANALYZE` or "table not found" never shows a version older than the last confirmed one. |
| `ATOMIC_CHANGES` | A statement sees all of a change or none. An append appears exactly once, however often it is [repeated](../docs/tables.md#appending-and-deleting-rows) while it has rows. | Each read has the row count and checksum of a version that a client requested. At most one attempt of a change reports an effect, with the right row counts. |
| `CHANGE_PROGRESS` | Any coordinator accepts changes. They resume within 15 s of losing a node. | No change stays unconfirmed for 15 s without a new fault, not counting outages and the wait for a failed coordinator's own response. An error must be retryable or `COMMIT_UNKNOWN`, and needs a fault. |
| `CURRENT_LOOKUPS` | A query never sees a lookup row that was superseded before it began. | Two clients query the 500 busiest profiles. Each value lies between those that the store had before and after the query. |

The audit adds tables of its own, named `audit_*`, and drops them at the end.

| table | changes | reads |
| --- | --- | --- |
| `lifecycle` | Add, replace, append and drop | A query, `SHOW TABLES` and `EXPLAIN ANALYZE` |
| `partitions` | Four concurrent clients append, delete and `--replace-where`. They also send earlier appends again, before and after their rows are deleted. | A scan, and a join to `store` |
| `dimension` | Replacements with changed, deleted, new, returning and duplicate keys | Four joins to an unchanged fact table |

Two further tables are read through materialized views: one whose partitions change, and one with a replaced dimension. Each
change goes to a random coordinator, and after an error to the next. One append in three goes to two coordinators at once. Every
coordinator is read right after each confirmation, and every 400 ms.

`RecordedRowsTest`, `HistoryCheckerTest` and `TableHistoryTest` give the checker histories that break each promise.
`FaultsCommandIT` is a short run in CI.

Faults of the lookup store count as one if it serves for less than a second between them, but the earlier ones only from the
query's submission. A Flight SQL stream cannot ask for a smaller batch, so `PAGE_TOO_LARGE` is a violation there, and so is the
status `CANCELLED` for a stream that its client did not cancel. The audit's deferred results have a total order, so the checker
does not permit `WORKER_LOST` for them.

When the load ends, every open export is read to its end, so that unordered results are checked too. One more export then stays
open and unread while the workers' gauges must be zero, so no other client may use the cluster.

## Runs

These runs had the `small` dataset, two coordinators, two replicas, 8 dashboards a second, 500 profile changes a second, and HTTP,
CSV and Flight SQL clients. All but seed 103 had `benchmarks/layout.sql`. Up to three clusters shared six cores, so the runs show
correctness and not latency. No row was wrong, no read or profile was stale, and no change was lost, partial or duplicated.

| seed | commit | workers | faults | fault count | queries | table changes | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 101 | `eddec1cc` | 4 | Kills, SIGTERM, pauses, and old, empty or damaged disks | 17 | 15,567 | 2,062 | None |
| 102 | `7cd67651` | 5; trees, every query hedged | The same and outages, overlapping | 21 | 13,002 | 1,033 | None |
| 103 | `dc1ae20e` | 4 | Partitions, full disks, files damaged while in use, a full restart | 16 | 17,571 | 2,145 | 1 of `CHANGE_PROGRESS`: 16.2 s, when a worker was cut off 6 s after the full restart |
| 104 | `2e0301ff` | 4; beside two other clusters | As 101 | 13 | 13,775 | 1,151 | 15 of `CHANGE_PROGRESS`. Dashboards had a p99 of 5.6 s without a fault |
| 105 | `2e0301ff` | 4; beside two other clusters | Kills, pauses, old or empty disks and outages, overlapping | 26 | 12,745 | 635 | 9 of `CHANGE_PROGRESS`, with the same p99 |
| 104 | `2e0301ff` | 4; alone, for 3 of its 5 minutes | As 101 | 11 | 10,986 | 1,802 | None. That p99 was 0.7 s |

The [journal](fault-audit-of-views-and-lookups.md) has further runs with power loss, drains, layout changes and large sorted
results. It also has the [runs on earlier commits](promise-audit.md), the defects that they found, and the
[45-minute soaks](soak.md#on-eight-cores). The latest had no violation in 122,891 queries and 172 faults.

- [Seed 71](bugs/worker-cut-off-from-peers.md#runs) fails with ten nodes on six shared cores. When a coordinator was cut off just
  after their start, changes took up to 18 s. After all of them restarted under load in other runs, changes took up to 23 s.
- When all nodes start under the full load without `node.warm_up`, the first dashboards take 5 to 22 s.

## Power loss

`benchmarks/durability.py` is a smaller client for crashes. It inserts and deletes batches under a materialized view, submits
durable queries, and at the end compares the table, the view and each result with what was confirmed. On `7163a156`, two
coordinators and four workers on separate machines lost their power and unsynced writes eight times in 330 s, three times all at
once. All 2,076 confirmed writes and 230 durable results were intact, and 9 writes got no response. The three writers each waited
60 s for those, so some faults met no write. Two loads failed without effect when they lost a worker with their source files. A
third was confirmed, and all machines lost their power within seconds; its 64M rows and seven checked answers were then right.
