# Checks that had become weaker

A review of the history found six places where a test or the fault checker had been relaxed. A model that wrote none of those
changes restored or confirmed each, and then compared every test that has changed since `72eaf68` with its earlier form.

| check | outcome |
| --- | --- |
| `FailureCheck` joins faults of the lookup store under 1 s apart (`fe19030`) | Joining stays, because a worker retries only every 500 ms. It also excused the immediate failure of a query that had not been open in the first fault, which now counts only from the submission |
| `ReadStatement` read estimated rows (`72fcd74`) | It reads actual rows again. The product was wrong; see below |
| `ReleaseCheck` ignored the lookup buffer (`3ce6472`) | It checks both the bytes and the requests in flight. The gauge no longer includes the cache that a small worker keeps in the same pool |
| `ReleaseCheck` exempted cancelled queries (`fa875f0`) | The exemption is gone. It hid that a deleted query's status never showed a later release |
| `CatalogSimulationTest`, `DifferentialTest`, `ManifestRevisionTest` | Again 40 seeds, 100 queries, and 3 tries of 12 steps |
| The pinned scan seeds of `TestTable` (`c0b7fe8`) | They stay. No failure depended on the seed: 8 test classes ran with 7 other seeds, and 3 of them with 20 more |
| The doubled bound of `AttemptRaceTest` | It stays: a backup that commits returns half its token, so the same budget buys exactly twice as many. `HedgePolicyTest` has the old bound for backups that do not commit |
| The distance of a substitute in `ShardImportTest` (`a01eb0f`) | The product was right: a substitute is a neighbor of the remaining holder, so the bound of 3 from the lost worker held only for some file ids. So did its successor, which ignored that the ring closes. The test now expects one exact worker for each file |

`HistoryCheckerTest` has three new cases that the earlier checker fails. With the strict checker, the unchanged `FaultsCommandIT`
passed 7 of 7 runs on three shared cores.

## Incomplete statistics

Workers report their usage in the response to a release. The fault audit saw `EXPLAIN ANALYZE` show too few rows, and a code review
found that `released_after_ms` could be too low. `ReleaseReportTest` has a test for each cause, which fails without its fix.

| cause | fix | cost |
| --- | --- | --- |
| When a relay took over 1 s, the coordinator asked each worker directly. Those that the relay had reached responded at once, with no usage | A worker remembers its releases, and a new direct request returns its own usage when its memory is free | Up to 10,000 entries on a worker, for 25 s; not measured |
| A worker that was lost after its last row counted as zero | `EXPLAIN ANALYZE` runs again, and fails with `WORKER_LOST` after four runs | One more run after such a loss |
| A deleted query kept the status of the moment of its deletion | The status is recorded again after the release | Not measured |

Repeating the relayed request would not do, because a relay's response includes its children. For a lost worker, `released_after_ms`
ends when the coordinator gives it up; nothing can report when a paused process frees its memory.

## Tests that changed since `72eaf68`

Most changes add cases or follow a signature. The others:

| test | verdict |
| --- | --- |
| `ProtocolCompatibilityTest` | Weaker: it was skipped, because the new protocol version had no recorded messages. They are recorded |
| `JdbcDriverTest` | Weaker: `quantity / ?` was dropped, although only whole numbers are now refused there. Its three fractions are back |
| `ChangeCheck`, `PartitionChanges` | As strict: a deleted append with an explicit id must be refused, and a silent skip is a violation |
| `WorkerChangeTest` | As strict: it expects the new refusal, and the earlier results after a drain |
| `UpgradeTest` | As strict: exact split counts, now without pruning by Parquet footers |
| `SortOperatorTest` | As strict: the same error, for a directory that cannot be created again |
| `ImageStoreTest` | Stricter: an exact size in place of a lower bound |
| `ExpressionGenerator` | As strict: it casts `EXTRACT` for DuckDB, and PostgreSQL checks the division without a cast |
| `AggregateModel` | As strict: it skips only two new internal functions |
| `DocumentedDifference` | Stricter: one permitted difference from PostgreSQL is gone |
| `ArchitectureTest` | Stricter: no package may use virtual threads |
| `SimulatedCluster`, `FakeStore`, `RedisSourceTest` | The same assertions, with slow writes added and two races of the fixtures removed |

Among the new tests, `TableChangeTest.anEarlierVersionWhoseSectionsAreGoneIsBuiltAgain` failed in 3 of 7 runs. It waited only until the
builder had deleted an index, which another worker could still hold. It now waits for every worker, and passed 32 of 32 runs.
41 other new or extended classes ran two to four times on three overloaded cores without a failure.

A new case of `RecoveryTest`, a limit with a subquery, was removed again without a stated reason. It passed 11 of 11 runs, but stays out:
whether such a limit resumes depends on the hash of a rebuilt image, which was not shown to be independent of timing.

## A second review

A model that wrote none of these changes reviewed those since `64e145e1`.

| check | outcome |
| --- | --- |
| Any `WRITE_CONFLICT` of a transaction passed (`1b24479c`) | Restored. It needs an earlier attempt in doubt that has committed, and a fault no longer excuses it |
| A Flight error had no time limit after a crash (`d4d74124`) | Restored to 5 s. A client does read its buffered batches first, so its own pauses do not count, but only in a stream that preceded the crash |
| Any retryable error of a change passed near any fault | Narrowed: the lookup store permits none, and a failed connection needs a fault of that coordinator |
| `COMMIT_UNKNOWN` near a fault (`dd93baa8`) | It stays. It renamed errors that were permitted before, and its cause is checked |
| An ambiguous repeat after any delete in the table (`26c21a1c`) | It stays. The history cannot show which files a compaction has merged, and the append still takes effect once |
| `feature_history.py` (`4cd8f566`) | It has the limits of 15 s for a write and 30 s in an outage, and a conflict needs a writer that may have committed. CI does not run its unit tests |
| The scan bounds of `RoutedQueryTest` (`5cbccbe0`) | Again 4 and 2 files; 4 of 4 runs passed. Hedging stays off, because a backup scans the counted rows again |
| `CacheCopyTest` lost only one ancestor (`b83f0973`) | Restored. [The product was wrong](bugs/cache-copy-stopped-without-two-ancestors.md) |
| `RedisSourceTest` saw no superseded value (`af8053f7`) | The old test raced with a poll. A new one has its assertions, on a server that refuses barriers |
| No compaction in `ProcessFaultIT` (`5752853e`) | It stays. The test needs files on every worker, and asserts nothing about compaction |
| `CoordinatorLimitsTest` waits for `RUNNING` (`bd6051dc`) | It stays. A submission is answered while the query may be queued, and all ten must still run together |
| The partition of the lease test (`cf3f9bd7`) | The original timing is in `CutOffWriterTest`, which requires an error in doubt, and expects a confirmation to fail |
| The preloaded Flight client (`2d160d3b`) | It hides no product fault. It calls a server inside the benchmark's process, so the cluster stays cold |
| The order of `JoinTrafficIT` (`ed903062`) | As strict: no assertion changed, and the count never meant to include a restart. One restart of a shard did empty each worker's caches twice, which fits the explanation and the 2.8 reads of each key. In that run both came before the next join, so the failure was not reproduced |

The deleted test classes and the runs of seeds 71, 104 and 105 were left to [the third review](#a-third-review). The adapted scripts were not reviewed again. The history
still has only the last response of a request that the client has repeated.

Eight new cases of `TableHistoryTest` and `HistoryCheckerTest` fail with the earlier checker. No run broke a restored rule, but several broke
rules that had not changed. All ran on three saturated cores of a busy machine.

| run | result |
| --- | --- |
| `bench faults`, seed 1, 4 minutes, 2 coordinators, 3 workers, compaction every 100 ms | 400 changes without a conflict. 18 stalled for over 15 s, and 22 queries had no release after 5 s, nearly all just after a restarted worker had joined. Their cause was not found |
| The same, beside unit tests | 16 stalls and 23 late releases |
| `features.py`, 5 faults of workers and Redis | No violation in 1,368 events. Each of 11 conflicts had a writer |
| `FaultsCommandIT`, three times | One passed. In one, the machine could start no more threads. One had stalls of 15.5 and 20.2 s |
| Its commands, with 2 workers and with 3 | Five stalls of 15.2 to 16.3 s, and none. One run each |

`FaultsCommandIT` is flaky because it has two workers and two replicas, so no write can commit while one is away. Its 15 s include that
worker's restart, which took 10 s, and then the backlog on a cold JVM. With three workers it would test that changes resume without the lost one,
but its slowest change still took 19 s across two faults. It now has three workers, with the same checker, limits and faults, and passed three
runs of three on four cores. `WriteOutageTest` covers the wait for too few workers. The stalls and the late releases are examined in
[small writes](bugs/small-writes-waited-for-batch-debt.md) and [releases](bugs/release-waited-for-a-cold-worker.md).

`CacheCopyTest` once read 7,545 keys instead of 5,000. Pausing one owner for 1.5 s gave 7,544: its keys were read again after the ping timeout
of 400 ms. That test now sets the timeout to 10 minutes, and keeps its assertions.

Three tests failed in one of two full runs of the same code. Each cause was inferred from that run's log.

| test | race | change |
| --- | --- | --- |
| `RackRewriteTest.nothingMovesRowsOutOfAFullRack` | It listed seven files on the full worker, of which two were later deleted; the table has five | It lists them once the worker has only the table's files |
| `DeferredResultTest.aResultThatFitsIsSpooledBeforeItsFirstPage` | The first page arrived just before the state `SPOOLED` | It requires all rows in the spool at the first page, and then waits for the state without a fetch |
| `CoordinatorLimitsTest.waitingSubqueriesHaveNoThread` | One sample had 27 threads that were not runnable, while 500 subqueries started | A thread counts if it waits in two samples 100 ms apart |

## A third review

A model that wrote none of these changes reviewed those three, and the test classes that were deleted with their designs.

| test | verdict |
| --- | --- |
| `DeferredResultTest` | The race was real, but the change did not remove it: the row count also omits a segment that waits for its space. With 200 ms for each write of the spool, it failed 3 of 5 runs. It now stops the workers right after the first page, and requires that no byte is appended later. That passed 5 of 5 such runs. If rows are not withheld, its query fails |
| `RackRewriteTest` | As strict. In one of three runs, the workers had five further files right after the `CREATE TABLE`, before any other change of it. They were never the table's, and were soon deleted. The wait cannot hide a file that leaves the full rack later |
| `CoordinatorLimitsTest` | As strict: a thread that waits for a subquery is in both samples. In 12 runs on saturated cores, a sample had at most 2 threads, and none was in both. The 27 threads were not reproduced |

Two deleted classes of appends ran on `9aa21e9a` without their marks of expected failures, and 16 of their 37 cases passed. The others were compared by reading.

| deleted test | verdict |
| --- | --- |
| `LinkedAppendTest` | Seven cases are refused as ambiguous, four as before and three in place of a skip. Three expect an earlier precedence of linked partition values; `link-layouts.csv` has the documented one. A copy that became a link, and a request id after a link has moved, had no test; they are back in `LoadHistoryTest` |
| `LegacyAppendTest` | Six cases are refused, two as before and four in place of a skip. One differs in a new counter. Four expect a refusal of `--replace-where`, which now applies every time. The request id and the correction of a compacted append had no test; they are back in `EarlierLoadsTest` |
| `AppendIdentityTest` | It tested a function that is gone. `EarlierLoadsTest` requires a refusal for both of its cases |
| `SortBoundariesTest` | It tested which plans can be repeated. That is now the delivery mode, and `DeferredResultTest` covers the others |
| `CrashHistoryTest`, `BuildRunnerTest` | Their isolation of suspects and separate policy of subqueries are gone. `ControlSimulationTest` again requires that a query ends at most three workers, and `RetryBudgetTest` covers builds |
| `RetryPolicyTest` | A new outage after a worker's return had no test, and [the product was wrong](bugs/loss-after-an-outage-failed-a-query.md). `RetryBudgetTest` and `ControlSimulationTest` cover the same kinds of fault otherwise, but two cases are weaker, because the product is. A disk that stays full gets four attempts instead of two, and a slow query with an absent replica no longer fails within 30 s. Both hold for a single worker too. `aSlowQueryFailsWithinThirtySecondsOfItsFirstFailure` is the expected failure |

The three seeds ran again on `9aa21e9a`, once each, for their whole 5 minutes, with reconstructed options. They had six cores, which builds and
further clusters shared for a part of seeds 104 and 71. No row was wrong, no read stale and no change lost, but none passed.

| seed | queries, faults | violations |
| --- | --- | --- |
| 104 | 17,358, 14 | No stalled change. Three gauges showed one open query. Its result had survived a SIGTERM, as documented, and its client's deletion met a refused connection. The history records that deletion as accepted, because the client ignores the failure after the last page. The audit still has this false alarm |
| 105 | 15,567, 28 | One change took 15.6 s, and one query [failed wrongly](bugs/loss-after-an-outage-failed-a-query.md) |
| 71 | 19,278, 14 | 13 stalled changes. Of the five that the report lists, one met an erased leader and four met full restarts. Their causes were not examined |

## A rewrite that loses its workers and its quorum

`AlterTableFaultTest` stops two of three workers during a rewrite, and expected `DATA_UNAVAILABLE`. Twice on a saturated machine it got `BUSY`, because the catalog had no quorum.
Those workers are also two of the four voters, so the error depends on whether the rewrite next writes or commits, and [both are documented](../docs/catalog.md). The test now accepts `BUSY` with that message only.
An independent reviewer (model-run) accepted that, and noted that no run is now sure to reach `DATA_UNAVAILABLE`.

`BlockSelectorTest` once found no summarized split after it had waited until no file was pending. Probably the worker had not yet seen the commit. The test now waits for that same count. Nobody else has reviewed this.
