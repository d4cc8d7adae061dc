# Known faults, and the product at its limits

Problem: the parts were tested mostly alone, and a user meets them together, with small limits and careless clients.
So every statement of the public interface was tried against real processes, and each of 26 faults that comparable
engines have reported got a test.

## Faults and their tests

| # | fault | test |
| --- | --- | --- |
| 1 | Wrong end flag | `PagingTest.onlyThePageWithTheLastRowHasTheEndFlag` |
| 2 | A timeout looks like the end | `PagingTest.aFullPageWaitsForTheLookaheadRowInsteadOfBeingShortOrLast` |
| 3 | Clamped page size | `AdmissionTest.anOversizedPageIsRefusedAndTheQueryStaysReadable`, `SmallLimitsIT.aResultLargerThanTheSpoolCompletesWithinEveryLimitAfterAnOversizedPage` |
| 4 | A fetch after removal hangs | `QueryLifecycleTest.deletionEndsABlockedProducerAndEveryFetch`, `QueryLifecycleTest.abandonedQueriesExpireButAWaitingFetchKeepsItsQuery` |
| 5 | A failed task reports completion | `QueryLifecycleTest.aFailureEndsWaitingFetchesKeepsItsErrorAndFreesTheSpool` |
| 6 | A lost worker hides rows | `RecoveryTest.aWorkerThatIsLostBeforeItsFirstBatchCostsNoRow`, `RecoveryTest.aPartlyDeliveredExportContinuesOnReplicas`, `SpoolTargetTest.aMissingSplitNeverEndsTheResult` |
| 7 | The last batch is lost | `InboundStreamsTest.noFrameIsLostWhereverArrivalsFallBetweenTheConsumersSteps` |
| 8 | Cancellation misses a wait | `QueryLifecycleTest.deletionEndsABlockedProducerAndEveryFetch`, `TaskSchedulerTest.cancellationFreesMemoryOnlyAfterPendingIo` |
| 9 | Close races with the last fetch | `QueryLifecycleTest.deletionAndTheLastFetchBothReturnWhenTheyRace` |
| 10 | Senders outlive a LIMIT | `SmallLimitsIT.aLimitReleasesTheWorkersWithoutAnyFetch` |
| 11 | Degenerate limits | `AdmissionTest.degenerateLimitsStillMakeProgress` |
| 12 | Admitted queries fail for space | `AdmissionTest.aFullSpoolRefusesLargeResultsFirstAndAdmittedQueriesFinish`, `SmallLimitsIT.everyAdmittedQueryOfManyClientsFinishes` |
| 13 | Abandoned results block workers | `SmallLimitsIT.aKilledCoordinatorLeavesNothingOnTheWorkersOrItsDisk`, `RecoveryTest.queriesWithIdleClientsYieldTheWorkersAndContinueExactly` |
| 14 | An idle client exhausts memory | `SmallLimitsIT.abandonedQueriesLeaveRoomForSmallOnesAndExpire` |
| 15 | Accounting after close | `InboundStreamsTest.aFrameThatArrivesAfterTheCloseIsNeitherHeldNorAccounted` |
| 16 | A failed build strands waiters | `ImageDirectoryTest.failedBuildWakesEveryWaiterAndTheNextQuerySucceeds`, `SectionTransferTest.failedLoadWakesEveryWaiterAndTheNextLoadSucceeds` |
| 17 | NOT IN differs among tasks | `BroadcastJoinTest.nullAwareMarkIsThreeValuedOnEveryWorker` |
| 18 | Concurrent probing and sending | `ImageStoreTest.sixteenThreadsProbeOneCopyWhileItIsSent` |
| 19 | Serialization loses state | `ImageDirectoryTest.anotherBuilderProducesTheSameSections`, `LargeSectionIT.sectionAboveTwoGibibytesIsSentAndRead` |
| 20 | Offsets depend on pointer width | `PointerWidthIT.imageDoesNotDependOnCompressedObjectPointers` |
| 21 | The cache ignores duplicates | `BroadcastJoinTest.semiAndInnerJoinsShareAnImageWithDuplicates` |
| 22 | Retries deadlock in the queue | `LookupFaultTest.retriesCompleteWhileTheQueueIsFull` |
| 23 | Split requests are miscounted | `LookupFaultTest.waitsForEveryShardWhenEmptyResponsesArriveFirst` |
| 24 | Unbounded ordered buffer | `LookupFaultTest.stopsAcceptingInputAtTheByteLimitWhileTheFirstResponseIsDelayed` |
| 25 | Unprocessed keys look absent | `LookupFaultTest.keysThatStayUnprocessedFailTheQueryAndAreNotCachedAsAbsent`, `JoinTrafficIT.aDeadLookupShardFailsTheQueryAndLeavesNoCachedAbsence` |
| 26 | NULL keys reach the store | `LookupJoinTest.neverSendsNullKeys`, `JoinTrafficIT.aWorkerRequestsEachKeyOnceInBatchesAndNoNullKey` |

## What failed

All runs shared 14 cores with other work, at load averages of 30 to 90. The times show that something finishes, not how
fast it is. Unless stated otherwise there are three workers and the `small` dataset.

**Abandoned exports stopped everything.** With `worker.memory_limit=512MB` and a spool of 32MB + 256MB, 76 unread exports
held 110 tasks on each worker, and dashboards were `BUSY`. With 64MB, a fetch of an admitted query got no row in 40 s,
and would have waited until the others expired. There were two causes: a query was "small" by its scan alone, so exports took the
memory that is kept for dashboards; and a blocked task spills, but keeps 3 to 8 MB of buffers and its reservation.

| option | verdict |
| --- | --- |
| Admit more while every task is blocked | Not built: memory has no bound |
| Let a waiting query use the dashboards' memory | Not built: clients that read one page and leave fill that too |
| A large expected result is never small; end the attempts of idle clients, and resume them as after a lost worker | Chosen |

Afterwards dashboards ran beside 79 abandoned exports, and at 64MB the query that had hung finished in 20 s. The two
halves were not measured apart. A partly delivered sort or aggregation is not suspended, because its resumption can fail
(`resuming.md`). Enough of those still make large queries wait until one is read, deleted or expired. A coordinator also
suspends only for its own queries.

**Overload looked like a dead worker.** Of 200 concurrent joins on a cold cluster with `worker.threads=16`, 148 failed with
`WORKER_LOST`. Late heartbeats moved queries, the moves added load, and the fourth counted as an outage. Now a move never
fails a query, and a query stops moving after two. With that and the more tolerant failure detector, 200 joins and 300
mixed queries all finished.

**Workers held twice their limits.** With 512MB for queries and 512MB for caches, anonymous RSS peaked at 2,062 MB. Trimming
glibc's arenas returned 605 MB, and G1 had touched 436 MB of heap for about 21 MB of live objects. With
`TrimNativeHeapInterval` and `MaxNewSize` the peak is 1,452 MB, and 1,020 to 1,080 MB after the query. Their cost in
latency was not measured.

**A 16MB pool had no room to spill.** `max(description) GROUP BY customer_id` failed, because 35% of the pool is less than
a few batches of long strings. The spill thresholds now leave another 4 MB.

## What held

| run | result |
| --- | --- |
| `host`, 1 replica, `worker.memory_limit=512MB`, `worker.cache_limit=512MB`, `spool.memory_limit=256MB`: E2, 49.9M rows | `SPOOLED` after 86 s, cold; query memory at most 341 MB; coordinator RSS 543 MB; workers at zero 30 ms later |
| The same: 17.5M groups of 200M rows; 50.4M groups | 24 s; 18 s; query memory at most 347 MB |
| The same limits with the new JVM options, on the last 30% of `sales`: E2, 49.4M rows; 50.4M groups | 64 s cold and 39 s warm; 13 s; coordinator RSS 545 MB |
| Every `product` column of `host` for 16.5M sales, two workers with `node.memory=4GB` and one core | 30 s cold, 8 s warm; 1 build, 1 load each, 1.21 GB received; 1.0 GB anonymous and 1.2 GB mapped. The builder's RSS peaked at 4.8 GB with its mapped staging files; no kernel limit was set |
| Spool of 2MB + 4MB: E1 and E2 (2M rows); 600 clients of 24,660 rows; 40 of 434,094 rows | All complete; `BUSY` only at submission; at most 1.8 MB of memory and 3.7 MB of disk |
| 24 concurrent sorts, aggregations and joins at `worker.memory_limit` 64MB and 16MB, `worker.cache_limit` 0, 16MB and 64MB | Right row counts; the smaller results, run alone, equal DuckDB's; query memory at most 61 MB and 20 MB. `zaffre_cache_bytes` stayed within its limits while it capped the share of images; since it reports allocated bytes, images in use show up to 0.4 MB at a limit of 0 |
| The whole cluster on 2 cores: 200 joins, 300 mixed queries, 8 exports | No failure and no retry; 1 build, 1 load for each worker |
| 49,320 rows with 29,590 distinct keys, 500 ms latency, 2 shards | 35,378 keys in 50 requests (each worker deduplicates alone); 1.0 s for the first such query, 0.8 s for another range |
| Lookup latency 0 and 3 s; a killed and a paused simulator | Right answers; `LOOKUP_FAILED` after 15 s |
| A killed and a paused coordinator | Workers at zero after 0.2 s and 10.3 s |
| `restart-node` with an emptied directory | With 2 replicas, right answers; with 1, `DATA_UNAVAILABLE` after 12 s |
| pyarrow files: 4 codecs, v2 pages, delta and split encodings, INT96, unsigned types, no statistics, empty files, a 6M-row group, 3 MB strings | Same values. Brotli, nested columns and damaged files are errors that name the cause |
