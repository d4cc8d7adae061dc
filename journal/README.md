# Journal

The journal has one entry for each key design decision: the problem, the options with their numbers, and what failed.
An entry describes the time of its decision, and [the manual](../README.md) describes today's product.
Most figures here come from a heavily shared machine, and say so.

[`bugs/`](bugs) has one entry for each single bug: how it showed, its cause, the fix, the fix's cost and its test. The file names
state the symptoms, so `ls journal/bugs | grep redis` lists a subject.

## Execution

- [Execution model](execution-model.md)
- [Scheduling](scheduling.md)
- [Isolation on a worker](worker-isolation.md)
- [Fair sharing on the coordinator](fair-sharing.md)
- [Expression evaluation](expression-evaluation.md)
- [Kernels for NUMERIC](numeric-kernels.md)
- [Hash aggregation](aggregation.md)
- [Aggregations with millions of groups](partitioned-aggregation.md)
- [Sort, top-N and merge](sort.md)
- [The cost of a shuffle](shuffle-cost.md)
- [A large ORDER BY: merge or range partitions](large-order-by.md)
- [Window functions and ordered aggregates](windows.md)
- [A recursive query is a loop inside one task](recursion-in-one-pipeline.md)
- [A regular expression engine instead of a patched RE2/J](regex-engine.md)

## SQL and planning

- [The planner: what Calcite does, and what it does not](planner.md)
- [One binder instead of Calcite](binder-without-calcite.md)
- [One grammar for all protocols](one-grammar.md)
- [Declared types of parameters](declared-parameter-types.md)
- [Bucket-local exchanges and one cost function](physical-planner.md)
- [Unique keys without a built image](unique-keys.md)
- [Small limits run as trials](limit-trials.md)
- [TIMESTAMPTZ and INTERVAL as types](time-types.md)
- [The type NUMERIC](numeric-type.md)
- [Arrays, JSON and TIME are variants of VARCHAR](arrays-as-text.md)
- [Query shapes outside the retail workload](query-shapes.md)
- [Cliffs of ad hoc queries](ad-hoc-cliffs.md)
- [Evaluating a reused expression once](shared-operands.md)
- [Estimates, join order and the choice of images](estimates-and-join-order.md)
- [Errors in the columns of a stored WITH query](deferred-errors.md)
- [SQLSTATEs](sql-states.md)

## Joins

- [Broadcast images](broadcast.md)
- [Distributing images to 1,000 workers](broadcast-distribution.md)
- [Dimension changes and restarts](dimension-changes.md)
- [Images borrow from the column cache](image-memory.md)
- [Joins as cached columns of the scan](join-index.md)
- [Skipping blocks by a joined column](joined-column-summaries.md)
- [Joins of two large inputs](partitioned-joins.md)
- [Runtime filters](runtime-filters.md)

## Lookup tables

- [Lookup joins](lookups.md)
- [One lookup row for each group](one-lookup-row-per-group.md)
- [One word for a cached lookup row](packed-lookup-cache.md)
- [The cost of a cached lookup](cheaper-lookup-hit.md)
- [The cost of a lookup that misses](lookup-misses.md)
- [What the owners of keys save](lookup-owners.md)
- [Invalidating lookup rows by key, and owners of keys](lookup-invalidation.md)
- [Starting a query's barrier at its submission](lookup-barrier-from-submission.md)
- [Copying lookup caches between workers](lookup-cache-copies.md)
- [Refilling lookup caches after a start](refilling-lookup-caches.md)
- [Pushed lookup barriers](pushed-lookup-barriers.md)
- [Lookups on 300 one-core workers](lookups-on-300-machines.md)
- [`steady` with live profiles on one host](live-lookups-on-one-host.md)
- [Lookups from 1,000 workers, and a second store](lookup-scale.md)
- [Slow and throttling lookup stores](slow-and-throttling-stores.md)
- [Change tracking in Redis](redis-change-tracking.md)
- [Redis: announced addresses, unmeasured replies and silent takeovers](redis-addresses-and-permissions.md)

## Storage, layouts and views

- [Storage: Parquet, the column cache and replicas](storage.md)
- [The stored form](segments.md)
- [The aggregate cache stays](aggregate-cache.md)
- [Calendars and time zones of Parquet files](parquet-times.md)
- [Table metadata and replicas at 1,000 workers](table-metadata.md)
- [Metadata at 60 TB](metadata-at-60-tb.md)
- [Replica count and racks](racks.md)
- [Keeping rows in two racks](rack-policy.md)
- [Verifying files in the background](scrubbing.md)
- [Writing and changing layouts by partition](layouts-by-partition.md)
- [Coverage of materialized views](view-coverage.md)
- [Maintaining views by their difference](view-differences.md)
- [Restoring the order of `cluster_join`](joined-order-repair.md)
- [Answering queries from materialized views](view-rewriting.md)
- [What a view keeps of its creation](view-binding.md)

## Loads and writes

- [One table writer](table-writer.md)
- [Appends, deletions and compaction](appends.md)
- [Sorting ranges one at a time, and overlapping batches](load-pipeline.md)
- [The load history](load-history.md)
- [Source identity](source-identity.md)
- [Loads convert exactly, or refuse](exact-loads.md)
- [CSV inference refuses instead of guessing](csv-without-guesses.md)
- [Loads from S3, Iceberg and Delta Lake, and exports](external-sources.md)
- [Transactions as operations that are applied again](transactions.md)
- [UPDATE and DELETE without row ids](updates-without-row-ids.md)
- [Row ids for UPDATE, DELETE and MERGE](row-ids.md)
- [Operations keep the objects that their statements saw](bound-operations.md)
- [A write that loses gets its turn through the log](table-reservations.md)
- [Appends commit in groups](group-commit.md)
- [Deleting files beside open transactions](deletion-beside-transactions.md)

## Results and clients

- [The spool, the frame format and page delivery](spool.md)
- [Streamed and deferred results](delivery-modes.md)
- [Deferred results above the spool](results-above-the-spool.md)
- [Large sorted results in ranges](sorted-results-in-ranges.md)
- [Bytes of frames and of cached columns](frame-encoding.md)
- [The cost of an exported row](export-path.md)
- [Encoding one export on several threads](parallel-export-encoding.md)
- [The HTTP client of the shell and the load generator](http-client.md)
- [The shell's start-up and exports](shell.md)
- [Flight SQL and bound parameters](flight-sql.md)
- [PostgreSQL protocol](postgres-protocol.md)

## Latency of dashboards

- [Roofline of the main job](roofline.md)
- [The fixed cost and the tail of a dashboard query](fixed-cost.md)
- [The coordinator's fixed cost of a query](coordinator-cost.md)
- [Where the slowest dashboard queries wait](dashboard-tail.md)
- [JIT compiler cost](jit.md)
- [Short queries on one-core workers](one-core-workers.md)
- [Cold start](cold-start.md)
- [Overload and cold starts](interactive-overload.md)
- [Admission by running work](admission.md)
- [Deferring a query instead of predicting its wait](deferred-admission.md)
- [Serving overdue queries first](overdue-queries.md)
- [Slow workers and uneven readers](slow-workers.md)
- [Aggregating sorted runs](aggregating-sorted-runs.md)
- [Joins after range shuffles](joins-after-range-shuffles.md)

## Catalog and cluster

- [Catalog on Raft](catalog.md)
- [A log of commands instead of a register](catalog-command-log.md)
- [One writer, explicit founding, and histories that stop](catalog-one-writer.md)
- [The size of the catalog](catalog-size.md)
- [Old disks on most voters](old-disks.md)
- [Leases during an election on slow disks](lease-expiry-notice.md)
- [Internal transport](transport.md)
- [Dispatch and shuffles in large clusters](large-clusters.md)
- [Shuffles with a reducer for each core](wide-shuffles.md)
- [Adding and draining workers](draining.md)
- [Messages across releases](rolling-upgrades.md)
- [The cluster version](cluster-version.md)
- [Backup and restore](backup-and-restore.md)
- [Backups that can be restored](verified-backups.md)

## Failures

- [One failure policy](failure-policy.md)
- [One table of plan fallbacks](plan-fallbacks.md)
- [Resuming a partly delivered result](resuming.md)
- [Hedging and partial retry](hedging.md)
- [Results that outlive their coordinator](durable-results.md)
- [Stages driven by events, and their simulation](control-simulation.md)
- [Known faults, and the product at its limits](known-faults.md)

## Security and monitoring

- [Tokens, TLS and limits](security.md)
- [Grants are checked in the binder](grants-in-the-binder.md)
- [Step statistics, progress and shutdown](monitoring.md)
- [The history is bounded by tiers, and collected beside the query](bounded-history.md)

## Measurements

- [Baseline](baseline.md)
- [The generated dataset and the benchmark's oracle](dataset-and-oracle.md)
- [Generating and checking parts of 60 TB](full-size-data.md)
- [Benchmarks of the first release](first-release-benchmarks.md)
- [Benchmarks from `72eaf68` to `5e1c24bd`](earlier-benchmarks.md)
- [The comparison with tuned DuckDB](tuned-peers.md)
- [77 queries before and after segments](query-regressions.md)
- [Cost of the fixes](cost-of-the-fixes.md)
- [The `live` mix, and where its time goes](live-mix.md)
- [The costs of small inserts and product changes](live-costs.md)
- [The changes of two releases in detail](changes-in-detail.md)
- [30, 300 and 1,000 machines, before segments and hedging](thousand-machines.md)
- [100 machines, with segments and hedging](hundred-machines.md)
- [30 machines at a tenth of the real density](thirty-machines.md)
- [300 machines at the real density](dense-test.md)
- [Where the time goes on separate machines](time-breakdown.md)
- [Where the time went on 300 machines](time-on-300-machines.md)
- [Before and after, on 80 machines](eighty-machines.md)
- [The second run on 300 machines](second-run-on-300-machines.md)
- [Soaks](soak.md)

## Tests and audits

- [Test suite time](test-suite.md)
- [The differential test](differential-test.md)
- [Comparison with PostgreSQL](postgres-comparison.md)
- [Interleaved transactions against PostgreSQL](interleaved-writes-test.md)
- [Fuzzing the parsers](fuzzing.md)
- [What the code assumes about its libraries](library-assumptions.md)
- [Code review](code-review.md)
- [Checks that had become weaker](relaxed-checks.md)
- [Answers that no server can get right](undecidable-answers.md)
- [The promise audit](promise-audit.md)
- [Audit figures of the first release](first-release-audit.md)
- [Fault audit of views, layouts and lookup caches](fault-audit-of-views-and-lookups.md)
- [Runs of the fault audit with views and live profiles](audit-runs.md)
- [The audit of transactions, views, syncs, profiles, grants and durable results](feature-audit.md)
- [Layouts under power loss](layouts-under-power-loss.md)
