# The promise audit

Issue 5 asks for proof that a failed machine costs time and never an answer. The audit's author wrote none of the engine
and fixed none of it: each violation went to the engine's author with its logs, and the same seed and options ran again
after the fix.

## What is promised

| source | promise | covered by |
| --- | --- | --- |
| Design 1 to 5 | Exact rows; exact pages; `SPOOLED` is final; release within 5 s; refusal instead of dropping | The checker |
| Interface | A worker's loss costs no query; a repeated fetch returns the same rows; failure within 30 s; no deadlock on spool space | The checker |
| Interface | Release within 15 s of losing the coordinator | Gauges, only at the end of a run |
| Rules, issue 5 | An old, empty or damaged disk catches up first; a woken worker adds no rows; partly delivered exports resume | Fault kinds, small spools |
| Issue 5 | Table changes beside queries and faults; tables survive power loss | `table replace` in a loop (seeds 4 and 6); power loss of all workers and of the writer |
| Issue 5 | No false failures under `saturation`; `add-worker` and `drain`; power loss just after a table change | Not covered here |

The replacement tables had the same rows under other file names, so a query that read a stale version would not have been
noticed; one that mixed or lost files would.

## Design of the tool

- **Record first, judge later.** The recording client checks nothing, so the same checker serves faults from outside,
  and a stricter checker can be applied to an old history.
- **Unordered exports are read to their end.** Their first rows cannot be compared with an oracle, and a resumed export
  goes wrong far behind the rows that a slow client has read.
- **A small spool.** With the default limits (seed 4) no export was still running when a fault hit.
- **The first checker was too lenient.** It permitted `WORKER_LOST` after a delivered page, as the interface does, and so
  reported 1 of the 10 failed exports of seed 2. It also let an outage excuse an error at any later time, and a full
  disk excuse a failed connection. All three are now violations.
- **One false alarm.** Seed 1 reported `zaffre_lookup_buffer_bytes` as a leak: a constant 1.8 MB on each worker. That
  gauge includes the dictionaries of the lookup cache, so the checker reads the count of requests in flight instead.
- The oracle costs about 18 CPU-minutes for 45,000 queries on 9M sales.

## Runs

Local runs used the `small` dataset on 14 cores of a shared machine, at load averages of 20 to 80, so their latencies
(p99 of 2 to 15 s after a fault) say nothing. All had `--port 0 --set node.memory=3GB` and `--timeout 60s`.

| seed | cluster | faults | queries | fault count | violations |
| --- | --- | --- | --- | --- | --- |
| 1 | 3 workers, 2 coordinators | Default kinds and targets, up to 8 s | 7,320 | 14 | The false alarm |
| 2 | 4 workers, 128MB spool | Workers, up to 5 s | 9,334 | 29 | V1, V4 |
| 2 again | | | 9,197 | 28 | None |
| 3 | 3 workers, 2 coordinators, 2 shards, 128MB spool | All targets and outages, overlapping, up to 20 s | 4,773 | 17 | V2, V3, V4 |
| 3 again | | | 4,789 | 14 | V2: the first fix had a race |
| 3 again | | | 4,794 | 13 | None |
| 4 | 3 workers, table replacements | Workers, up to 8 s | 4,663 | 24 | None |
| 5 | 5 workers of 96MB, `exchange.fan_in=2` | Kills and pauses, up to 2 s | 2,393 | 72 | None |
| 6 | 3 workers, 2 coordinators, table replacements | Default, overlapping, up to 1.5 s | 8,872 | 65 | V9, V10 |
| 7 | 4 workers, 2 coordinators, `exchange.fan_in=2`, 2 s leases | Pauses, overlapping, up to 3 s | 5,718 | 312 | None |
| 8 | 4 workers, 2 coordinators, 128MB spool, the last build | Default | 9,476 | 13 | None |
| 11 | 13 machines | Partitions, packet loss, power loss, full disks | 44,296 | 16 | V5, V6, V7 |
| 11 again | | | 45,392 | 16 | None |
| 12 | 13 machines | A worker killed, paused or cut off | | | V8: no tables, so the run is void |
| 12 | 13 machines, shorter schedule | | 22,161 | 9 | None |

That is 183,178 queries and 642 faults, on several builds, half of the faults being short pauses. No row, page size or end
flag was wrong, and no request hung. The machines cost 19.5 core-hours; `docs/guarantees.md` has their figures.

After the last fixes, a second auditor repeated three runs unchanged on commit `03ff0e5`, on 11 cores each, and found no
violation: seed 6 (8,902 queries, 99 faults), seed 8 (9,467 and 13) and seed 3 (4,717 and 17). `saturation` on `small`
completed 68,209 queries with no failure or refusal, and none of 862 checked answers was wrong.

One check outside the audit, on four machines: a replacement, a drop and an addition were confirmed, all machines lost power
about a second later, and the writer's directory was erased. All three changes survived, and a query matched DuckDB.

## Findings

| | symptom | cause | state |
| --- | --- | --- | --- |
| V1 | 10 of 14 exports failed while workers failed one at a time | The retry policy took separate faults for one outage | Fixed |
| V2 | `INVALID_SQL: Table 'sales' not found` | A coordinator with an empty disk served before any worker had sent it the catalog | Fixed |
| V3 | A busy worker was dropped, about 300 dashboards failed, and 17 releases were late | Probably heartbeats that waited behind other messages | Changed; not seen again |
| V4 | Dashboards were `BUSY` with 80 of 900 MB in use | Reservations of 2 MB for each task, and time lost to a fault counted as waiting for memory | Fixed; 70 refusals remain after a cold start of all workers |
| V5 | A worker's return raised the dashboard p50 to 4 s for 10 s; its death had cost 0.3 s at p99 | A cold JVM got its full share at once | Fixed |
| V6 | One worker cut off from its peers stalled all dashboards (p99 14.5 s) and failed 3 queries | Its reports made the coordinator avoid all the healthy workers | Fixed: 2.3 s |
| V7 | After all workers restarted, 8 queries failed and 338 releases were late | Busy peers missed pings | Fixed |
| V8 | A newer build on old disks served an empty catalog | A catalog that did not parse was treated as absent | Fixed; not audited again |
| V9 | `INVALID_SQL: Table 'customer_profile' not found` | The coordinator started while the lookup store was down | Fixed: the case recurred and gave `LOOKUP_FAILED` |
| V10 | Two exports failed with `DATA_UNAVAILABLE` although disks were lost one at a time | Their table version had been replaced, and its files were not copied again | Fixed, with a test; not seen again, but its trigger may not have recurred |

The warm-up that came with the fix of V5 has a cost. A worker with 2 cores now serves after 10 to 14 s instead of 3 to 5,
which is longer than a query waits, so the same power loss of all workers failed 302 queries instead of 13. A query now
waits 16 s instead of 12; that fault was not run again.

Setting up the machines needed only documented commands: `generate --shard` on each worker, the node commands with a secret,
and `table add --on-workers`. A worker that cannot start on a full disk prints `No space left on device` without a path.
