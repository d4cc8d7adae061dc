# The audit of transactions, views, syncs, profiles, grants and durable results

`bench faults` has one administrator, no Redis, no Iceberg or Delta source and no durable result, so many promises of the manual had
never been checked under faults. The auditor wrote none of the engine. No run had a wrong row, a stale read or a lost write. One
bypass of grants was found and fixed, and some time limits were missed.

## Design of the checker

`benchmarks/faults/features.py` runs three coordinators, four workers and Redis in network namespaces, with TLS and three users. Each
read takes a random one of six clients: HTTP with and without views, Flight SQL and PostgreSQL with and without prepared statements.
The 24 kinds of fault are those of `run.py`, and SIGKILL, SIGTERM and SIGSTOP for each role.

- **Most promises are one check.** A grant, a profile, a synchronized table and a view's totals are each a register with one writer. A
  read must return a version from the last one confirmed before it to the last one started before its end.
- **Transactions are sets.** One statement reads the ledger, the balances and the ledger's view. It must have every confirmed transfer,
  no aborted one, and balances that they explain.
- **An error needs a fault.** A fault of one worker or of another coordinator permits a read no error.
- The checker found all 16 stale, lost, duplicated and uncommitted values that were planted in a real history.
- The first run reported 996 violations, all caused by the clients: they took gRPC's `UNKNOWN` for an error code, and reused
  PostgreSQL connections that an earlier kill had closed. The first row below has that history with both corrected.
- The first workload of profiles had too few keys to start a copy of the caches. A second one rewrites 150,000 keys in turn, and the
  query counts the rows that are older than the last confirmed write. Workers copied up to 2.5M keys each in its run.

## Promises

"History" is the checker of `bench faults`, and "features" the one above. The other checks were scripts that are not in the repository.

| promise | check | result |
| --- | --- | --- |
| A query returns exactly its rows in order, or an error; pages have their size and end flag | History | Holds |
| A spooled result outlives the workers, which release it in 5 s; no admitted query is dropped; no request hangs | History | Holds, except in the first minute of both soaks |
| One worker's loss, a full disk or a fault's first 10 s fail no read | History, features | 15 early `LOOKUP_FAILED` in the soak |
| A deferred result survives a worker's loss if it fits the spool, and is otherwise exact or `WORKER_LOST` | 11 statements, with small and large spools | Holds |
| Every coordinator sees a confirmed change, whole and once | History, features | Holds |
| Changes resume within 15 s | History | Missed in both soaks and one other run |
| A transaction is atomic, sees its own writes, and undoes a savepoint; an error other than `COMMIT_UNKNOWN` has no effect | Features | Holds |
| Of two conflicting transactions the second fails with `WRITE_CONFLICT` | 182 pairs of writes and definitions on two coordinators, against both serial orders | All serial, but two fail with `0A000` or `42000` |
| Writes, layouts and renamed columns give PostgreSQL's rows | 332 random steps, with about ten queries after each; PostgreSQL's own misordering of one `ROLLUP` is excluded | Holds |
| A materialized view is never stale, also inside a transaction and after a change of its dimension | Features; those steps, with a view in 4 of 10 sampled plans | Holds |
| A sync commits the source's current snapshot with its views, or nothing; a periodic one continues after restarts | Features; 24 cases such as exchanged column names, a restored file and another table at the same path | Holds |
| A query sees no profile that was superseded before it began | Features, with 4 to 36 workers; history with the simulator | Holds |
| A durable result keeps its rows, offsets and owner unless its disk is lost | Features | Holds |
| A grant or revocation applies to the next statement on every coordinator, also if prepared or in an open transaction | Features, with eight kinds of privilege | Holds |
| Every named column needs its privilege; only owners alter; catalogs and histories hide the rest; URLs need an admin | 479 checks over the three protocols | `cluster_join` revealed the order of an unreadable column. Fixed |
| A rolling upgrade, workers first, keeps all of this | Features, from `a0f03ee6` | Holds |
| Stored tables of earlier releases open whole, and the examples of `64e145e1` run | Every row against DuckDB, without the sources, then after changes, a restart and a worker's loss | Holds for `4a2007b`, `72eaf68`, `64e145e1` and `a0f03ee6` |
| TPC-DS at scale factor 1 gives DuckDB's rows | 103 texts; where the order differs, again with all columns as sort keys | Holds; six texts differ only in ties |

These runs had no power loss, packet loss, S3, REST catalog, Redis Cluster, backup, drain or resource group. The Delta log was written
by the checker and the Iceberg table by PyIceberg, both in local directories.

## Runs

Each ran once, on three to ten cores of a machine that was often saturated, so they show correctness and not latency.

| commit | run | size | faults | violations |
| --- | --- | --- | --- | --- |
| `a0f03ee6` | Features, seed 1 | 15,135 events | 22 | None |
| `d4d74124` | Features, seed 2 | 17,319 events | 24 | None |
| `689e4cd7` | Only profiles, 5 workers | 3,921 reads | 28 | None |
| `f5212222` | Only profiles, 36 workers, faults of the coordinators and Redis | 1,529 reads | 15 | None |
| `0954fe21` | Features during a rolling upgrade | 8,939 events | 7 restarts | None |
| `eb21f5a1` | The same, with a coordinator before the workers | 8,854 events | 9 | 30 writes were refused by the earlier workers, as documented for that order |
| `0954fe21` | `bench faults` with the layout and views | 18,901 queries | 13 | None |
| `0954fe21` | `run.py`: partitions, full disks, damaged files | 22,681 queries | 15 | A transaction took 15.2 s |
| `bd24671d` | The soak's first minute | 6,003 queries | 3 | 3 hangs and 4 slow changes |
| `bd24671d` | The soak's 45 minutes, with `worker.cache_limit=256MB` | 166,401 queries, 10,180 changes | 123 | 12 slow changes, of which the slowest took 24 s; 15 early errors |
| `d4d74124` | Another soak's first minute; the rest was stopped unchecked | 5,789 queries | 3 | 34 hangs, 10 slow changes, and 6 queries left open |

- The transaction met a worker that was cut off from its peers. Each new write was placed there and waited 4.5 s, because only that
  write's retry knew of the broken link. `4a282d40` reports such links to the failure detector.
- The early errors came 9.3 s into an outage of the lookup store, which followed one of 17 s after 1.7 s of service. The query that was
  examined had waited 25 s. The checker joins outages only below 1 s, and was not changed.
- One more violation of the soak was the checker's. A slow Flight client read its buffer for 50 s after its coordinator was killed, and
  then saw the broken stream. That is now permitted after a crash, but not after SIGTERM.
- A soak on `a0f03ee6` is void: another program exhausted the machine's process ids, which ended the injector after two faults.
- The soak starts its load at once on nine new JVMs, here on four cores. In both runs some requests of that minute waited for over
  60 s. The cause was not traced. An [earlier soak](soak.md#on-four-cores) on four cores missed its time limits in that minute too.

Of 116 reproductions of earlier bugs, 113 pass on `d4d74124` or `f5212222`. Those that assumed repeated identical appends, automatic
founding, a staging directory, resumed deferred results or `NUMERIC` as a JSON number were adapted. The other three:

- A change must be confirmed within 15 s while one of two workers restarts. It failed in both runs on shared cores at the lowest priority, and
  passed in the one on idle cores.
- All voters of an earlier group return with their old disks, and serve old rows. Those disks equal a restored backup, so this is a limit.
- Arrow's JDBC driver drops the microseconds of a parameter and shifts `getTimestamp`. Both happen in the client, so this is a limit too.

## Does a worker's memory level off?

Only at its limits. Earlier soaks showed no plateau because 45 minutes do not fill the default cache.

| part | observation |
| --- | --- |
| Caches | The column cache keeps the chunks of deleted files until it evicts them. In the void soak it grew by 12 MB a minute, to 590 MB beside 64 MB on disk, and resident memory with it. With a limit of 256 MB, the caches stayed at about 120 MB from the tenth minute |
| Java heap | G1 expanded it on busy cores: to its maximum of 1 GB after 32 minutes on one worker, and to 820 MB on the other. The live heap was 97 and 119 MB at the end, against 52 MB after a minute |
| The JVM's other memory | 230 to 270 MB from the eighth minute on |
| Resident memory | 1.40 to 1.46 GB in the last 16 minutes on the first worker, which had one forced collection in minute 16. The second was at 1.16 GB and still followed its heap |
| Threads, descriptors | As after a minute |

Most of the live heap's growth was 0.7M and 1.2M `HashMap` nodes, which looked like a leak. In the next soak, a second collection 8 s after
the first took them from 147,000 to 29,000. The probable holder is the weak map of `storage.file.ChangeTracker`, which keeps recording for
the connections of dead coordinators until a collection clears them.

The coordinator's heap grew to 1.5 GB of its 2 GB, and its live heap from 53 to 99 MB, so this run shows no plateau for it.

## Replaced tests

The tests that replaced `RetryPolicyTest` and `CrashHistoryTest` had dropped broken links between workers, the 30 s bound of slow attempts
and the bound of three crashed workers. `ShutdownTest` did not check the order of a moved sort, and the thread count of
`CoordinatorLimitsTest` was sampled too early. All are tested again; the 30 s bound, and the crashes without a restart, as expected
failures. The cases of `BuildRunnerTest` are tested only on the shared retry budget.
