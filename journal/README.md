# Journal

One entry for each key decision: the problem, the options with their numbers, and what failed. Entries describe the time of
the decision; `docs/` describes the product. Most figures here come from a heavily shared machine, and say so.

| area | entries |
| --- | --- |
| Reference point | [Baseline](baseline.md), [benchmarks of the first release](first-release-benchmarks.md), [77 queries before and after segments](query-regressions.md), [dataset and oracle](dataset-and-oracle.md), [HTTP client](http-client.md), [shell](shell.md), [test suite](test-suite.md) |
| Engine | [Execution model](execution-model.md), [scheduling](scheduling.md), [worker isolation](worker-isolation.md), [fair sharing](fair-sharing.md), [coordinator cost](coordinator-cost.md), [expressions](expression-evaluation.md), [aggregation](aggregation.md), [sort](sort.md), [large ORDER BY](large-order-by.md), [cold start](cold-start.md), [roofline](roofline.md), [JIT compiler cost](jit.md), [export path](export-path.md) |
| SQL | [Planner](planner.md), [differential test](differential-test.md), [comparison with PostgreSQL](postgres-comparison.md), [other query shapes](query-shapes.md), [windows](windows.md) |
| Joins | [Broadcast images](broadcast.md), [their distribution](broadcast-distribution.md), [dimension changes](dimension-changes.md), [join index](join-index.md), [partitioned joins](partitioned-joins.md), [lookups](lookups.md), [their cache and version check](packed-lookup-cache.md), [lookups at scale and Redis](lookup-scale.md) |
| Data movement | [Large clusters](large-clusters.md), [1,000 machines](thousand-machines.md), [100 machines under faults](hundred-machines.md), [storage](storage.md), [the stored form](segments.md), [table metadata at scale](table-metadata.md), [appends and compaction](appends.md), [racks](racks.md), [transport](transport.md), [rolling upgrades](rolling-upgrades.md), [frame encoding](frame-encoding.md), [tokens and TLS](security.md), [spool](spool.md), [Flight SQL](flight-sql.md), [PostgreSQL protocol](postgres-protocol.md) |
| Failures | [Catalog on Raft](catalog.md), [Resuming and failure detection](resuming.md), [hedging](hedging.md), [draining](draining.md), [monitoring and shutdown](monitoring.md), [known faults](known-faults.md), [promise audit](promise-audit.md), [audit figures of the first release](first-release-audit.md), [soak](soak.md), [code review](code-review.md), [fuzzing](fuzzing.md), [library assumptions](library-assumptions.md) |
