# The promise audit

The audit was to show that a failed machine costs time and never an answer. The audit's author wrote none of the engine
and fixed none of it: each violation went to the engine's author with its logs, and the same seed and options ran again
after the fix.

## What is promised

| promise | covered by |
| --- | --- |
| Exact rows; exact pages; `SPOOLED` is final; release within 5 s; refusal instead of dropping | The checker |
| A worker's loss costs no query; a repeated fetch returns the same rows; failure within 30 s; no deadlock on spool space | The checker |
| Release within 15 s of losing the coordinator | Gauges, only at the end of a run |
| An old, empty or damaged disk catches up first; a woken worker adds no rows; partly delivered exports resume | Fault kinds, small spools |
| Table changes beside queries and faults; tables survive power loss | `table replace` in a loop (seeds 4 and 6); power loss of all workers and of the writer |
| No false failures under `saturation`; `add-worker` and `drain`; power loss just after a table change | Not covered here |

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
flag was wrong, and no request hung. The machines cost 19.5 core-hours; [their figures](first-release-audit.md) are listed apart.

After the last fixes, a second auditor repeated three runs unchanged on commit `03ff0e5`, on 11 cores each, and found no
violation: seed 6 (8,902 queries, 99 faults), seed 8 (9,467 and 13) and seed 3 (4,717 and 17). `saturation` on `small`
completed 68,209 queries with no failure or refusal, and none of 862 checked answers was wrong.

One check outside the audit, on four machines: a replacement, a drop and an addition were confirmed, all machines lost power
about a second later, and the writer's directory was erased. All three changes survived, and a query matched DuckDB.

## After trees, Flight SQL and shutdown

A third auditor, who also wrote and fixed none of the engine, added Flight SQL and CSV clients, SIGTERM and spared nodes to
`bench faults`. All runs used `small`, 2 coordinators, a 128MB spool, `node.memory=3GB` and `--timeout 60s`, and all but
seed 22 had table replacements. Two clusters shared 8 cores, at load averages of 20 to 68. "Trees" is `exchange.fan_in=3`,
`exchange.max_partitions=4` and `coordinator.max_listed_splits=0`. Seed 21 used only HTTP.

| seed | commit | cluster | faults | queries | fault count | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 21 | `201ab3e` | 8 workers, trees | Workers, up to 5 s | 5,636 | 32 | None |
| 22 | `3808077` | 3 workers | Kills and SIGTERM | 530 | 3 | None |
| 23 | `3808077` | 7 workers, trees, tokens | Every kind and target, overlapping, up to 6 s | 5,927 | 29 | V11, V12 |
| 23 again | `ed4652d` | | | 5,854 | 38 | V11, as a reset |
| 23 again | `a941db7` | | | 5,836 | 26 | None |
| 24 | `3808077` | 7 workers, trees, tokens | Workers and coordinators, overlapping, up to 3 s | 1,775 | 5 | V13 |
| 24 again | `ed4652d` | | | 1,816 | 32 | V11, as a reset |
| 24 again | `a941db7` | | | 1,827 | 29 | None |
| 25 | `d4a22fd` | 4 workers, Redis, tokens | Workers and coordinators; Redis killed or paused for up to 22 s | 2,650 | 25 | V11, as a reset |
| 25 again | `a941db7` | | | 2,646 | 27 | V14 |
| 26 | `ed4652d` | 9 workers, trees with `fan_in=2`, tokens | Workers, up to 2 s | 1,600 | 34 | None |
| 27 | `5eabd07` | 4 workers | Workers and outages, up to 4 s | 6,422 | 18 | None |
| 30, the soak | `3808077` | 6 workers, trees | Every kind, one node at a time, up to 15 s | 1,526 + 58,987 | 3 + 143 | V11, as a reset |

That is 103,032 queries and 444 faults, with no wrong row, page size or end flag and no leak. 49 exports resumed after
delivering rows, 24 of them over Flight SQL.

**The recorder was too lenient at first.** It took any gRPC failure without an error code for a failed connection, so the runs
marked "as a reset" reported no violation; the resets were found in their histories. It now records `CANCELLED`.

A script, which is not in the repository, checked further promises beside seeds 24 to 26, and found no violation:

| promise | check | count |
| --- | --- | --- |
| Other SQL is exact under faults | 11 statements (outer joins, subqueries, `DISTINCT`, `UNION`, many groups, a deep `OFFSET`) against DuckDB | 1,658 |
| A query reads one version of each table, and no older one than a confirmed change | A join of two tables whose rows hold their version, beside 131 confirmed replacements | 2,348 |
| An idempotency key yields one query; only its owner reads it | Three concurrent submissions and a later one; a fetch with another user's and with an unknown token | 415 |
| A query sees a Redis row that changed before it began | A write, then a join | 151 |

What overload explains, at least in part: dashboards took up to 25 s around the cold restart of several workers (seed 27), and
up to 24 s in the first minute of a cluster without `node.warm_up` (seed 26). In the soak, their p99 away from faults was 2.4 s.

## TLS, partitions of trees and table versions

A fourth auditor, who also wrote and fixed none of the engine, ran two rounds. All runs used 2 coordinators, HTTP, CSV and
Flight SQL, `node.memory=2GB`, `--timeout 60s` and a table replacement every few seconds. All but seeds 45, 47 and 52 used TLS,
and all but 52 tokens. "Trees" is `exchange.fan_in=3`, `exchange.max_partitions=3`, `exchange.rows_per_task=5000` and
`coordinator.max_listed_splits=0`. For partitions, each process had its own network namespace, and nftables dropped packets.

**The checker missed 2 of 14 violations that were planted in a real history:** an error during a one-second pause of the lookup
store, and a refusal by an idle cluster. It now finds both, and applies the 30 s limit to the lookup store too. A script, which is
not in the repository, repeated the checks of the previous section with up to 19 statements. From seed 46 it also queried each
coordinator right after each confirmed table change. Only that found V17: a single client is already blocked when a partition begins.

Each cell has the queries, the faults and the violations of a run. The second round ran on `d7a2bd8`, or for seed 52 on the same
code.

| seed | cluster | faults | first round | second round |
| --- | --- | --- | --- | --- |
| 41 | 9 workers, trees | Processes and disks, overlapping | `6c538ee`: 4,380, 30, none | |
| 42 | 9 workers, trees | 14 kinds of partition or packet loss of one worker, up to 20 s | `6c538ee`: 6,337, 15, V15 and overload. `d7a3962`: 6,348, 16, none | 6,349, 16, none |
| 43 | 4 workers, Redis | Workers; Redis paused or killed for up to 20 s | `7960a20`: 4,328, 18, V14 and overload. `7643ef1`: 4,322, 22, none | 4,322, 22, none |
| 44 | 4 workers | Processes, disks and outages, overlapping | `379464d`: 4,389, 24, none | 4,384, 21, none |
| 45 | 9 workers, trees | Partitions of a coordinator, the store or half of the workers | `8bfe74f`: 5,329, 13, V16. `d7a3962`: 5,327, 13, overload | 5,338, 13, none |
| 46 | 4 workers | One-way partitions of a coordinator, near the lease timeout | `379464d`: 970, 9, V17. `d7a3962`: 971, 9, V17. `7643ef1`: 971, 9, none | 976, 9, none |
| 47 | 136 workers in 8 processes, 272,000 sales | One node killed, paused or cut off | `7960a20`: 381, 9, overload. `e46c696`: 395, 13, none | 396, 13, none |
| 48 | 5 workers | Partitions of 38 s | `d7a3962`: 1,388, 5, V18, V19, V21 | 1,385, 5, V19, V20, V21 |
| 49 | 5 workers | A coordinator and 2 workers cut off for 28 s | `d7a3962`: 441, 4, V18. `7643ef1`: 441, 4, none | 439, 4, V18 |
| 50 | 8 workers, trees, range sorts | Workers, up to 3 s | `e46c696`: 4,336, 34, none | |
| 51 | 8 workers, trees, 32MB spool | Workers, up to 12 s | `e46c696`: 2,970, 18, none | 3,000, 18, none |
| 52 | 3 workers, 32MB spool | Processes, disks and outages, up to 20 s | | 6,277, 14, none |
| 53 | 9 workers, trees | Processes, disks and outages, overlapping | | 4,379, 31, none |
| 54 | 4 workers, 32MB spool | Workers and the writer, overlapping | | 8,994, 29, none |
| Total | | | 54,024, 265 | 46,239, 195 |

After the fix of V20 and V21, three seeds ran on `5a42e39`: 42 (6,350, 16, none), 48 (1,388, 5, V18 and V19) and 54 (8,968, 25, none).
After a second fix of V18, three ran on the code of `b965341`: 49 (441, 4, none), 55, which has the options of 49 (441, 4, V18), and
48 (1,386, 5, V18 and V19). Seed 49 has thus passed twice with the defect present.

No row, page size or end flag of the workload was wrong, and nothing leaked. In the two rounds, 31 exports resumed after
delivering rows, and 6,281 other statements matched DuckDB. Of 13,608 reads beside 1,056 confirmed table changes, 19 returned
an outdated version (V17, V18), and none mixed two versions of a table.

"Overload" means waits above 60 s or late releases while a second cluster ran on the same 8 cores, at load averages of 100 to
198 on 32 cores. Seed 42 had 884 such waits, from before its first fault: the build of the product image seems to have starved behind
hundreds of small queries, and now has its own priority. Seeds 45 and 47 still had 67 and 84 after that change. Their later runs
had no second cluster, so they do not show that a cold cluster now withstands such a load.

Not covered: power loss and full disks; delay; Redis Cluster; `add-worker` and `drain` under faults; prepared statements; more
than 136 workers; a coordinator cut off with exactly half of the workers.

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
| V11 | A Flight SQL stream ended as `CANCELLED`, which clients do not retry, at a coordinator's shutdown timeout | The registry cancelled its queries. After the first fix, gRPC still reset the streams of slow clients, whose status waited behind their rows | Fixed, with a test; the last runs of seeds 23 and 24 had no such stream at the timeout |
| V12 | A dashboard failed with `WORKER_LOST` 15 s after all workers had returned | A ping timed out under overload, and the retry policy counted that as part of the earlier outage | Fixed; not seen again |
| V13 | A restarted coordinator deadlocked for good | Both carrier threads held virtual threads that were pinned in class loading. They waited, through a platform thread, for a monitor whose next owner was an unmounted virtual thread | Mitigated with 256 carrier threads, which would all have to be pinned; not seen again |
| V14 | One query failed with `LOOKUP_FAILED` 8 s after Redis had resumed from a pause of 20 s | Requests reached a fixed deadline in the backlog of the pause; see [lookups](lookups.md) | Fixed, with tests; 12 queries still failed after the first fix |
| V15 | 8 queries failed with `WORKER_LOST` although one worker was cut off at a time | The retry policy took separate partitions for one outage, and counted waiting time | Fixed; not seen again, but not run under the same overload |
| V16 | 84 queries failed with `DATA_UNAVAILABLE` 13 s after their coordinator's partition had ended | Their table had been replaced, and workers kept no files for a disconnected coordinator | Fixed |
| V17 | A query returned a table's earlier version although it was submitted after the change was confirmed | A change did not wait for a silent coordinator. The first fix missed a worker that joins again before its old connection is dropped | Fixed |
| V18 | The same, on a coordinator that is cut off together with a minority of the workers | It ran queries without a quorum, and after the first fix if one worker claimed to reach the writer. What remains: the minority's workers join the writer first and report the new catalog on their old connections, so `detectMissedCatalog` records nothing and waiting queries are not planned again | 12 outdated answers on `b965341`. Fixed in `c8002ee`, without a unit test: seeds 55 and 48 then had none |
| V19 | 58 queries failed with `LOOKUP_FAILED` while one worker could not reach the store | That error is not retried on a replica | Fixed by hedging; seed 65 had no error |
| V20 | With the workers split in two, 8 queries waited over 30 s, and up to 33 s, for their error | After the fix of V15, each worker that was found cut off began a new outage | Fixed |
| V21 | A query with a scalar subquery waited through a whole outage, for 48 s, and then answered | The retries of a subquery's build had no bound | Fixed; the longest query of the next run took 26 s |

The warm-up that came with the fix of V5 has a cost. A worker with 2 cores now serves after 10 to 14 s instead of 3 to 5,
which is longer than a query waits, so the same power loss of all workers failed 302 queries instead of 13. A query now
waits 16 s instead of 12; that fault was not run again.

Setting up the machines needed only documented commands: `generate --shard` on each worker, the node commands with a secret,
and `table add --on-workers`. A worker that cannot start on a full disk prints `No space left on device` without a path.

## Raft, segments, hedging and appends

A fifth auditor, a model like the others, wrote and fixed none of the engine.

| promise | covered by |
| --- | --- |
| Every statement sees each confirmed change or gets a retryable error; no confirmed change is lost, also with old or empty disks | `CURRENT_READS` |
| Append, `--replace-where` and delete are atomic. A repeat changes nothing and says so, also after compaction, until its rows are removed | `ATOMIC_CHANGES` |
| Join indexes and patched images never change an answer; a damaged derived file costs only time | The dimension's joins; `damage_derived_files` |
| Any coordinator accepts changes, which resume within 15 s of losing the leader or a coordinator | `CHANGE_PROGRESS` |
| An error says so if the change may take effect | A search of the histories, not the checker |
| A hedge commits exactly one alternative | `query.hedging=always` |
| A full disk stops no dashboard | The `fill_*_disk` faults; refusals were read from the histories |
| Unions, outer joins and limits resume | A script with 17 statements against DuckDB, which is not in the repository |
| Confirmed data survives power loss | Not covered |
| `cluster recover`; migration from format 3 | Only by the project's tests |

### Checking table versions

A general linearizability search was rejected: each failed attempt stays pending forever and multiplies the states, and the promise is weaker anyway,
since a statement that overlaps a change may see either version. Instead, one client owns each partition and repeats a change until it is
confirmed. A partition's versions then form a sequence, and a read is checked against a range of it. Changes of one table still race, on different
partitions.

Three defects were planted in one build: confirmations that skip the lease holders, no check for a repeat at the commit, and stored join indexes
that ignore the dimension's version. A run of 30 s reported 75 stale reads, 35 appends with wrong results and 137 wrong joins.

The first reads of `EXPLAIN ANALYZE` took the table's version from the scan's statistics, which reported V25 as 21 partial changes. They now use the plan's input row count.
The checker also [joins outages of the lookup store](soak.md#the-37-violations-were-the-checkers).

### Runs

All used `small`, HTTP, CSV and Flight SQL, 20 dashboards a second, 15% of the other clients and `--timeout 60s`, on 24 shared cores at load averages
of 7 to 155. All but seed 72 had `node.warm_up=0s`. "Script" is `benchmarks/faults/run.py`. Each result has the commit, the queries, the table changes, the faults and the violations.

| seed | coordinators, workers | faults | results |
| --- | --- | --- | --- |
| 61 | 2, 4 | Default | `3b18872`: 5,266, 666, 5, none |
| 62 | 3, 4; all hedged, fast compaction | Workers and coordinators, up to 14 s | `3b18872`: 10,361, 707, 15, none |
| 63 | 2, 8; trees | Every kind, overlapping | `cbe162d`: 8,164, 619, 28, none |
| 64 | 2, 4 | Script, 12 kinds | `cbe162d`: 14,146, 881, 14, V22, V25 and overload. `ba18ebe`: 14,874, 1,474, 16, V22 |
| 65 | 2, 4 | Script, partitions and a full disk of 20 to 28 s | `5ae3567`: 10,501, 1,051, 6, V23, V24. `c6eade4`: 10,824, 1,211, 6, V27. `9462b42`: 10,931, 1,253, 6, V27 |
| 66 | 1, 3; small caches, fast compaction | Outages overlapping with the coordinator's lost disks | `ba18ebe`: 9,367, 688, 92, none |
| 67 | 3, 3; all hedged | Script, the leader and full disks | `0c42aab`: 16,129, 1,477, 10, none |
| 68 | 1, 7; trees, all hedged | Workers | `394a79e`: 7,483, 1,438, 21, none |
| 69 | 3, 5; 12MB spools | Workers | `394a79e`: 12,622, 1,184, 55, void for `RELEASE`, because the SQL script outlasted the load. `c6eade4`: 12,353, 1,125, 51, none |
| 70 | 2, 3; a worker added and drained 7 times | Workers and coordinators | `c6eade4`: 9,352, 867, 16, none |
| 71 | 3, 7; trees, fast compaction | Script, splits, the leader and full restarts | `eb89a53`: 20,432, 1,007, 16, V27 |
| 72 | 2, 3 | Script, 7 full restarts | `9462b42`: 9,496, 500, 14, none |

A full restart counts as two faults. `docs/guarantees.md` has the last round. "Overload" is 19 waits above 30 s after a full restart, and slow changes, at a load
average of 155; they did not recur in two further runs of that seed. Beside seeds 68 and 69, 2,858 other statements matched DuckDB, 39 of them
after resuming.

| | symptom | cause | state |
| --- | --- | --- | --- |
| V22 | One full worker of four failed nearly every change | A change left out only disconnected workers | Fixed |
| V23 | A coordinator with a full disk answered `BUSY` after the next append, and delayed the others' changes by up to 22 s | It could not store the new manifest, but kept renewing its lease entry | Fixed |
| V24 | Dashboards waited 9 s for a silent worker | Its replica was still avoided after an earlier partition, and both ranked the same | Fixed |
| V25 | `EXPLAIN ANALYZE` showed too few rows for an operator | A worker that does not answer the release counts as zero | The output now says so |
| V26 | D2 and D4 took 5 s while a worker was cut off from the other workers | The backup did not replace the worker whose rows were missing | Partly fixed |
| V27 | Deletes stalled for up to 28 s in the same fault | Replicas kept copying from the cut-off worker that had rewritten the file | Partly fixed, in two steps. On `5ecfb0c`, seed 65 passes, and seed 71 has 3 deletes of 15 to 19 s |
| V28 | An append took effect although its error did not say that it might | The command passed a lost connection on as it was | Fixed |

The script first entered its namespaces in its shebang line. Started through an interpreter, it once mounted over the host's `/run`. It now calls `unshare` itself.

## After the last fixes

On `209702c`, two independent histories over HTTP, Flight SQL and PostgreSQL had no violation in 4,942 queries, 101 changes and 49 faults. Of 27 scenarios for the time limits, 26 passed.
In the other, all connections of the workers were reset every 0.3 s, and two queries took 31 and 40 s. The same test found [a hidden lookup failure](bugs/backup-hid-a-lookup-failure.md).
It did not cover the operator's tools, imports, security, power loss or the scale of 300 workers.
