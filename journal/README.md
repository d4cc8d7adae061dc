# Journal

One entry for each key decision: the problem, the options with their numbers, and what failed. Entries describe the time of
the decision; `docs/` describes the product. Most figures here come from a heavily shared machine, and say so.

| area | entries |
| --- | --- |
| Reference point | [Baseline](baseline.md), [benchmarks of the first release](first-release-benchmarks.md), [77 queries before and after segments](query-regressions.md), [dataset and oracle](dataset-and-oracle.md), [parts of 60 TB](full-size-data.md), [HTTP client](http-client.md), [shell](shell.md), [test suite](test-suite.md) |
| Engine | [Execution model](execution-model.md), [scheduling](scheduling.md), [worker isolation](worker-isolation.md), [fair sharing](fair-sharing.md), [coordinator cost](coordinator-cost.md), [expressions](expression-evaluation.md), [aggregation](aggregation.md), [sort](sort.md), [large ORDER BY](large-order-by.md), [cold start](cold-start.md), [roofline](roofline.md), [JIT compiler cost](jit.md), [export path](export-path.md), [overload](interactive-overload.md) |
| SQL | [Planner](planner.md), [differential test](differential-test.md), [comparison with PostgreSQL](postgres-comparison.md), [other query shapes](query-shapes.md), [windows](windows.md), [one grammar](one-grammar.md), [one binder](binder-without-calcite.md), [time types](time-types.md), [NUMERIC](numeric-type.md), [regular expressions](regex-engine.md), [arrays as text](arrays-as-text.md), [recursion](recursion-in-one-pipeline.md) |
| Joins | [Broadcast images](broadcast.md), [their distribution](broadcast-distribution.md), [dimension changes](dimension-changes.md), [join index](join-index.md), [partitioned joins](partitioned-joins.md), [lookups](lookups.md), [their cache and version check](packed-lookup-cache.md), [lookups at scale and Redis](lookup-scale.md), [Redis addresses and permissions](redis-addresses-and-permissions.md) |
| Data movement | [Large clusters](large-clusters.md), [1,000 machines](thousand-machines.md), [100 machines under faults](hundred-machines.md), [storage](storage.md), [the stored form](segments.md), [table metadata at scale](table-metadata.md), [appends and compaction](appends.md), [load history](load-history.md), [table writer](table-writer.md), [metadata at 60 TB](metadata-at-60-tb.md), [Parquet times](parquet-times.md), [racks](racks.md), [transport](transport.md), [rolling upgrades](rolling-upgrades.md), [frame encoding](frame-encoding.md), [tokens and TLS](security.md), [spool](spool.md), [Flight SQL](flight-sql.md), [PostgreSQL protocol](postgres-protocol.md), [30 machines at a tenth of the density](thirty-machines.md) |
| Failures | [Catalog on Raft](catalog.md), [its command log](catalog-command-log.md), [its one writer](catalog-one-writer.md), [delivery modes](delivery-modes.md), [Resuming and failure detection](resuming.md), [hedging](hedging.md), [draining](draining.md), [monitoring and shutdown](monitoring.md), [known faults](known-faults.md), [promise audit](promise-audit.md), [audit figures of the first release](first-release-audit.md), [soak](soak.md), [code review](code-review.md), [fuzzing](fuzzing.md), [library assumptions](library-assumptions.md), [the failure policy](failure-policy.md), [its simulation](control-simulation.md), [durable results](durable-results.md), [the cluster version](cluster-version.md), [backups](backup-and-restore.md), [notices of a lease's expiry](lease-expiry-notice.md) |
| Layouts and views | [Layouts by partition](layouts-by-partition.md), [coverage of views](view-coverage.md), [rewriting](view-rewriting.md), [physical planner](physical-planner.md), [unique keys](unique-keys.md), [limit trials](limit-trials.md), [sorted results in ranges](sorted-results-in-ranges.md), [summaries of joined columns](joined-column-summaries.md), [the load pipeline](load-pipeline.md) |
| Live lookups | [Invalidation by key](lookup-invalidation.md), [a cheaper hit](cheaper-lookup-hit.md), [Redis change tracking](redis-change-tracking.md), [slow and throttling stores](slow-and-throttling-stores.md), [barriers from the submission](lookup-barrier-from-submission.md), [copies of caches](lookup-cache-copies.md) |
| Speed of plain tables | [Cliffs of ad hoc queries](ad-hoc-cliffs.md), [kernels for NUMERIC](numeric-kernels.md), [the fixed cost of a query](fixed-cost.md), [the slowest dashboards](dashboard-tail.md), [parallel encoding of exports](parallel-export-encoding.md) |
| Writes and users | [Transactions](transactions.md), [updates without row ids](updates-without-row-ids.md), [grants](grants-in-the-binder.md), [the history](bounded-history.md) |
| Audit | [Faults under views and live lookups](fault-audit-of-views-and-lookups.md) |

## Bugs

One entry for each: who found it, how it showed, its cause, the fix, its cost and its test.

- [A half-open connection to one Redis primary was replaced late](half-open-redis-primary.md)
- [A query that Redis refused failed other queries](redis-refusal-failed-other-queries.md)
- [A REAL matched decimal array elements that it does not equal](real-compared-with-array.md)
- [A cached string chunk failed a repeated query](cached-strings-failed-repeated-query.md)
- [A cancelled search kept its thread](kernel-cancellation.md)
- [A cancelled statement kept its planning thread](cancelled-statement-kept-planner.md)
- [A case-insensitive regular expression never ended](regex-case-folding-hang.md)
- [A change committed files that no worker had](commit-without-live-copies.md)
- [A change ignored a worker that no commit had recorded](first-change-ignores-absent-worker.md)
- [A clustered import expanded dictionary strings without a limit](clustered-import-exceeded-memory.md)
- [A cold cluster admitted queries that then timed out](cold-cluster-admitted-too-much.md)
- [A command waited a day for a silent coordinator](silent-coordinator-blocks-command.md)
- [A compaction during a rack's outage moved old rows into one rack](compaction-left-rows-in-one-rack.md)
- [A comparison with the clock converted text, and missed other spellings](clock-comparison-spellings.md)
- [A coordinator's stalled disk went unnoticed](coordinator-disk-stall.md)
- [A coordinator with an older backup stalled a second upgrade](old-coordinator-stalled-second-upgrade.md)
- [A coordinator's stalled disk blocked results](stalled-disk-blocked-results.md)
- [A coordinator's stalled disk ended Flight streams](stalled-disk-ended-flight-streams.md)
- [A damaged copy stayed in service after a repair had failed on it](damaged-repair-source.md)
- [A deleted `images/` failed joins until a restart](deleted-scratch-directory.md)
- [A dimension that returned to an earlier version had no images](dimension-rollback-had-no-images.md)
- [A disk of a tested backup outvoted the intact voters](tested-backup-outvoted-intact-voters.md)
- [A drain never committed while appends continued](drain-starved-by-appends.md)
- [A drain stopped a connected substitute with a file's last copy](drain-stopped-connected-substitute.md)
- [A drain succeeded for a stopped worker with a file's last copy](drain-ignores-stopped-substitute.md)
- [A drain waited for idle queries](drain-waited-for-idle-queries.md)
- [A duplicate id displaced a worker that was cut off from another](duplicate-id-displaced-cut-off-worker.md)
- [A failed allocation silenced a connection](failed-allocation-silenced-link.md)
- [A failed export emptied the earlier file](failed-export-emptied-the-earlier-file.md)
- [A failed optional spill dropped an idle export](failed-optional-spill.md)
- [A coordinator's nearly full disk failed admitted queries](coordinator-disk-failed-queries.md)
- [A fault that had ended made a later one fail an export](recovered-worker-stayed-avoided.md)
- [A readmitted worker without a store link failed a query](readmitted-worker-failed-lookup.md)
- [A short absence of a replica made another worker's fault final](absent-replica-made-fault-final.md)
- [A slow query failed late beside an absent worker](slow-query-failed-late-beside-absent-worker.md)
- [A short absence of a replica failed a subquery with lookups](absent-replica-failed-lookup-subquery.md)
- [Connection resets counted as crashes](connection-resets-counted-as-crashes.md)
- [With one full disk, a long interactive query was retried forever](expired-backup-was-repeated-forever.md)
- [A former Redis Cluster primary returned superseded rows](redis-cluster-superseded-rows.md)
- [A full disk on the coordinator prevented a resumption](full-disk-lost-fingerprints.md)
- [A full worker in the other rack blocked a repair](full-rack-blocked-repair.md)
- [A join to a looked-up column was planned as a cross join](cross-join-before-lookup.md)
- [A join with long strings exceeded memory](join-with-long-strings-exceeded-memory.md)
- [A large file index stopped an upgraded worker](large-index-blocks-upgrade.md)
- [A leftover directory undid a restore](leftover-directory-undid-restore.md)
- [A limit below a sort counted the whole output of a join](pinned-limit-counted-whole-join.md)
- [A list of UUIDs matched no text](uuid-parameter-text.md)
- [A local cluster ignored `--replicas`, forgot drains and left nodes running](local-cluster-lost-its-state.md)
- [A locale that was not installed changed text](uninstalled-locale-changed-text.md)
- [A lookup table hid a confirmed table](stored-table-hidden-by-lookup-table.md)
- [A nearly full worker blocked the repair and the drain of another](full-worker-blocks-repair.md)
- [A nested reference to a correlated WITH query drew other random values](correlated-with-query-drew-again.md)
- [A new voter had no manifests until its repair ended](new-voter-lacked-manifests.md)
- [A node with a failed or full disk kept its files and its vote](failed-disk-stays-healthy.md)
- [A node's warm-up blocked table changes](warm-up-blocked-changes.md)
- [A page that was misread only once went unnoticed](misread-page-before-verification.md)
- [A parameter lost its offset beside a computed instant](instants-in-every-expression.md)
- [A parameter lost its offset beside an instant of a derived table](instant-of-derived-table.md)
- [A partitioned join after a top-N lost its order](top-n-order-after-partitioned-join.md)
- [A pause within a raised lease timeout failed a query](pause-within-raised-lease-timeout.md)
- [A paused coordinator blocked a TLS client for three minutes](client-tls-handshake-timeout.md)
- [A pivot exhausted the heap of every worker](operator-heap.md)
- [A prepared statement outlived its table](prepared-statement-after-table-change.md)
- [A query survived only one fault of a link to the lookup store](second-store-link-fault.md)
- [A random sample inside a correlated subquery was refused or drawn again](random-sample-in-correlated-subquery.md)
- [A reclaimed image page gave a wrong answer](reclaimed-image-page.md)
- [A recovery counted an empty disk as intact](recovery-counted-an-empty-disk.md)
- [A recovery lost confirmed changes](recovery-lost-confirmed-changes.md)
- [A Redis user without HLEN was refused](redis-user-without-hlen-was-refused.md)
- [A removed Redis Cluster node supplied a worker's topology](removed-redis-node-supplied-topology.md)
- [A removed Redis replica stayed connected](removed-redis-replica-stayed-connected.md)
- [A repeated `cluster start` undid table commands](cluster-start-undid-table-commands.md)
- [A repeated append changed rows after a delete and a drain](repeated-append-after-delete-and-drain.md)
- [A repeated append was stored twice after a new column or a drain](repeated-append-stored-twice.md)
- [A replacement during a restart lowered the replica count](absent-worker-lowers-replica-count.md)
- [A request id of an earlier release restored deleted rows](request-ids-of-an-earlier-release.md)
- [A restarted node found its port taken](ephemeral-port-collision.md)
- [A restarted node lacked the secret, and `cluster.json` became readable](restarted-node-lacked-the-secret.md)
- [A restarted worker did not wait for a disconnected coordinator](restarted-worker-deleted-needed-files.md)
- [A restricted Redis user read 16 keys for each round trip](restricted-redis-user-round-trips.md)
- [A result that was estimated at one row was preempted](underestimated-result-was-preempted.md)
- [A resumed aggregation over a limited join returned groups twice](limit-cut-unordered-matches.md)
- [A resumed export lost rows](resumed-export-lost-rows.md)
- [A reused request id restored deleted rows, or skipped new files](reused-request-id.md)
- [A rolling upgrade stored rows twice](mixed-release-changes.md)
- [A rounded quotient made a date one day early](rounded-interval-factor.md)
- [A running worker does not restore deleted metadata](emptied-worker-keeps-no-manifests.md)
- [A scalar subquery could not read a query two levels out](scalar-subquery-two-levels-out.md)
- [A second cluster was founded by accident](second-cluster-founded-by-accident.md)
- [A second link made a repeated append store its rows again](second-link-repeated-append.md)
- [A repeated append was stored twice after a link became a copy](relinked-append-stored-twice.md)
- [A series or an aggregate of pgjdbc's timestamps met instants in UTC](series-of-client-times.md)
- [A short regular expression exhausted the heap](regex-size.md)
- [A silent coordinator stopped the repair of copies](silent-coordinator-stopped-repairs.md)
- [A silent Redis primary held the reply bytes of the others](silent-redis-primary-held-reply-bytes.md)
- [A slow link to Redis failed lookups](slow-redis-link-failed-lookups.md)
- [A slow Redis server failed lookups](slow-redis-server-failed-lookups.md)
- [A stalled worker with a last copy blocked joins of other tables](stalled-worker-with-last-copy.md)
- [A stopped Redis replica made NOT IN with a NULL unsupported](stopped-redis-replica-refused-not-in.md)
- [A fault of a Redis primary made NOT IN with a NULL unsupported](redis-primary-fault-refused-not-in.md)
- [A closed connection to a Redis primary made NOT IN with a NULL unsupported](closed-redis-connection-refused-not-in.md)
- [NOT IN closed a Redis connection that was answering](not-in-closed-busy-redis-connection.md)
- [A lookup that was redirected to a silent Redis node did not time out](redirected-redis-lookup-did-not-time-out.md)
- [A string filter made a lookup join UNSUPPORTED](string-filter-scanned-lookup-table.md)
- [A subquery's alias hid the columns of an outer table](shadowed-table-alias.md)
- [A substitute with the last copy was drained](drain-ignored-hung-substitute.md)
- [A suspended export failed when a profile changed](suspended-lookup-export-failed.md)
- [A suspended sort lost its space to younger queries](suspended-sort-lost-its-space.md)
- [A suspension failed a sort if the coordinator's disk was full](suspension-with-a-full-disk.md)
- [A takeover by a distant Redis replica went unnoticed](takeover-by-distant-redis-replica.md)
- [A takeover by a restarted Redis replica went unnoticed](takeover-by-restarted-redis-replica.md)
- [A takeover went unnoticed during a handshake with a Redis replica](takeover-during-redis-handshake.md)
- [A terminated command removed rows that were confirmed after it](terminated-command-commits-later.md)
- [A terminated command undid a later one that changed no row](terminated-command-undid-identical-change.md)
- [A terminated append committed after a delete that found no row](terminated-append-after-empty-delete.md)
- [A test freed memory during a read](test-freed-memory-during-a-read.md)
- [A timeout hid the lookup store's error](timeout-hid-lookup-error.md)
- [A truncated page looked complete](truncated-http-pages.md)
- [A voter of a tested backup stopped the running cluster](voter-of-a-copy-stopped-statements.md)
- [A warning blamed a table command that nobody had run](warning-blamed-a-table-command.md)
- [A wide import exceeded `node.memory`](wide-import-exceeded-node-memory.md)
- [A wide row starved behind slow PostgreSQL readers](wide-row-starved.md)
- [A worker that returned on a small disk got no substitute](small-disk-got-no-substitute.md)
- [A worker that was added to a backup replaced the running catalog](added-voter-of-a-copy-replaced-catalog.md)
- [A worker that was cut off from its peers delayed deletes and failed queries](worker-cut-off-from-peers.md)
- [A worker without free inodes blocked a repair](worker-without-inodes-blocks-repair.md)
- [ADBC listed no tables](adbc-listed-no-tables.md)
- [ALL compared every pair of rows](all-compared-every-pair.md)
- [Absent keys enlarged the pipelines of wide Redis rows](absent-keys-enlarged-pipelines.md)
- [Added sorts blocked a client that read several results in turn](added-sorts-blocked-open-results.md)
- [Admitted queries failed because others spilled](spills-failed-admitted-queries.md)
- [After SIGTERM, a PostgreSQL cursor failed at its end](shutdown-closed-open-transactions.md)
- [An added worker got no files beside a delete](added-worker-got-no-files-beside-delete.md)
- [An administrator's cancellation was reported as the client's](administrator-cancellation-message.md)
- [An append just after an unmount wrote below the mount point](append-after-unmount.md)
- [An append of an earlier release was stored again after a drain](earlier-append-repeated-after-drain.md)
- [An append with a hidden file was stored again after an upgrade](repeated-append-with-hidden-file.md)
- [An import of many wide files ended its worker](many-wide-files-end-worker.md)
- [An import omitted the extra file of an absent worker](absent-worker-extra-file-omitted.md)
- [An import that filled the disks disabled the catalog](full-disks-disable-catalog.md)
- [An import that uses the last inodes disables changes](import-exhausts-inodes.md)
- [An inferred PostgreSQL parameter became a DOUBLE](inferred-parameter-became-double.md)
- [An infinite bound was not a valid numeric](non-finite-numeric-parameter.md)
- [An interrupted `cluster start` with more workers could not be repeated](interrupted-start-archived-voters.md)
- [An oversized Redis field failed the lookups of other queries](oversized-redis-field-stalled-other-queries.md)
- [Arrays that drivers inline were refused](inlined-arrays.md)
- [Identical files of another partition were skipped as a repeat](identical-files-of-another-partition-skipped.md)
- [The row sample missed appends of an earlier release](row-sample-missed-earlier-append.md)
- [An append through a link to an outer partition lost its value, and was stored twice](link-to-outer-partition-stored-twice.md)
- [A path with two links got the first link's partition value, and was stored twice](nested-links-stored-wrong-partition.md)
- [Appends through links stored NULL partition values, or their rows twice](link-targets-gave-no-partition-values.md)
- [A request id of `72eaf68` was a repeat after its files moved to another partition](moved-partition-skipped-as-repeat.md)
- [Late I/O of a fingerprint log failed a test's cleanup](late-fingerprint-io-failed-cleanup.md)
- [One NULL timestamp made a new append look like a repeat](null-timestamp-refused-new-append.md)
- [Ambiguous repeats of earlier releases were skipped or applied](ambiguous-repeats-of-earlier-releases.md)
- [Two drains beside appends left too few workers](concurrent-drains-left-too-few-workers.md)
- [asyncpg could not compute with EXTRACT and a parameter](extract-parameter-described-as-bigint.md)
- [Blocked queries delayed table changes](blocked-queries-delayed-changes.md)
- [Bound values changed on their way to the planner](bound-values-changed.md)
- [Checks that had become weaker](relaxed-checks.md)
- [Constant group keys, and `count(DISTINCT t.*)`](group-key-and-distinct-row-answers.md)
- [Cost of the fixes](cost-of-the-fixes.md)
- [Documented wrong values of Flight JDBC and CSV](ambiguous-client-values.md)
- [EXPLAIN ANALYZE of a LIMIT failed beside a worker with slow links](explain-analyze-of-an-unstarted-worker.md)
- [Each query through asyncpg's pool failed](asyncpg-pool-reset.md)
- [Each subquery took a thread](thread-for-each-subquery.md)
- [Eight small faults of the protocols and the shell](protocol-and-shell-cases.md)
- [Errors of deleted queries exhausted the heap](deleted-query-errors-exhausted-heap.md)
- [Evaluations of one relation disagreed](repeated-evaluation.md)
- [File indexes exhausted the heap](file-indexes-exhausted-heap.md)
- [Files that were written during a rack's outage stayed in one rack](files-stay-in-one-rack.md)
- [Flight JDBC numbers changed across functions and derived tables](flight-whole-number-in-nested-division.md)
- [Flight connections could not detect a vanished peer](flight-keepalive.md)
- [Four layouts of source files gave NULL partition values, duplicate rows or missing rows](links-and-shards-changed-imports.md)
- [Half-open Redis connections failed a query](half-open-redis-connections.md)
- [Idle results that cannot be recomputed keep their space](idle-unrepeatable-results.md)
- [Queued results took the coordinator's spill space and memory](queued-results-starved-the-coordinator.md)
- [One failed write ended all read-ahead](failed-write-ended-read-ahead.md)
- [A backup attempt took the spill space of its own query](backup-starved-its-own-query.md)
- [Small results took the spool's reserve for pages](small-results-took-the-page-reserve.md)
- [A worker that only scanned preempted a partly read export](scanning-worker-preempted-export.md)
- [Idle sorts blocked large queries](idle-sorts-blocked-large-queries.md)
- [Imports dropped, invented or changed values](imports-change-values.md)
- [In an outage of the lookup store, queries took minutes to fail](lookup-outage-failed-queries-late.md)
- [Further losses extended an outage](further-losses-extended-an-outage.md)
- [The wait for a quiet period delayed the outage timer](quiet-period-delayed-outage-timer.md)
- [Joins outlasted the outage limit in a partition](joins-outlasted-outage-limit.md)
- [Keyset pagination over an instant skipped or repeated rows](instant-result-described-as-timestamp.md)
- [Large Redis hashes ended workers](large-redis-hashes.md)
- [Large `IN` and `EXISTS` were not partitioned](existence-joins-were-not-partitioned.md)
- [Large lookup rows exceeded the memory limit](large-lookup-rows.md)
- [Lookup keys were altered or refused, and NOT IN trusted an estimate](lookup-keys-of-other-types.md)
- [Lookup queries failed on rows and columns that they exclude](lookup-evaluated-excluded-rows.md)
- [Lookups failed for another query's key, or for a sample](lookups-failed-by-other-keys.md)
- [Losing a rack just after a commit](rack-lost-after-commit.md)
- [Metadata with a valid checksum could exhaust the heap or throw NullPointerException](malformed-metadata.md)
- [NOT IN over 100 rows looked up a whole table](not-in-looked-up-unselected-rows.md)
- [NOT IN with a NULL was refused for a Redis table that has rows](not-in-refused-for-redis-tables-with-rows.md)
- [Nothing limited Flight connections](flight-connection-limit.md)
- [Nothing limited failed authentications](failed-authentications.md)
- [One disk of a started snapshot discarded the last confirmed change](snapshot-discarded-last-change.md)
- [One diverged node rolled back a running cluster](diverged-catalog-replaced-running-cluster.md)
- [One failed Redis Cluster primary failed the keys of the others](outage-of-one-redis-primary.md)
- [One file that could not be opened removed its worker](unreadable-file-removes-worker.md)
- [One large string ended a worker and then its replica](large-string-heap.md)
- [One lost manifest prevented `cluster start`](missing-manifest-blocked-cluster-start.md)
- [One manifest made every table unreadable](unloadable-manifest-disabled-cluster.md)
- [One parameter met both a local column and the clock](clock-as-default-of-column.md)
- [One query ended worker after worker](query-ended-worker-after-worker.md)
- [One query with many joins ended a worker](join-heap-arrays.md)
- [One silent Redis node or one cut-off worker failed lookups](lookups-failed-by-one-node.md)
- [One stalled disk blocked queries and changes](stalled-disk-blocks-cluster.md)
- [One worker's damaged files failed queries](damaged-disk-fails-queries.md)
- [Outdated images filled the workers' disks](outdated-images-filled-disk.md)
- [Outside UTC, pgjdbc and PostgreSQL disagree about times without a zone](columns-without-a-zone.md)
- [Overload alone failed queries that waited for an image](suspected-builder-failed-queries.md)
- [Overwriting a source file during its import crashed the node](overwritten-source-crashed-node.md)
- [Planning one statement exhausted the heap](planning-exhausted-heap.md)
- [PostgreSQL clients that read a wide row slowly were reset](postgres-slow-readers-evicted.md)
- [PostgreSQL clients that read wide rows were reset](postgres-wide-rows-reset-readers.md)
- [Prepared statements and Flight uploads exhausted the heap](client-heap.md)
- [Queries failed with `LOOKUP_FAILED` after the store had recovered](lookups-failed-after-recovery.md)
- [Redis evicted rows to buffer a worker's replies](redis-replies-evicted-rows.md)
- [Regressions of pgjdbc's zone](client-zone-regressions.md)
- [Regressions of the import fixes](import-fix-regressions.md)
- [Requests to a Redis Cluster exceeded their limit](redis-cluster-requests-exceeded-limit.md)
- [Results described as timestamptz shifted dates and local times](zoned-results-with-local-fields.md)
- [Damaged fingerprints gave silent duplicates](damaged-fingerprints-gave-duplicates.md)
- [Results over a series or a full join did not resume](series-and-full-joins-did-not-resume.md)
- [Sorts over nested limits and limited outer joins did not resume](nested-limits-and-outer-joins-did-not-resume.md)
- [Changed lookup rows failed a filtered export](changed-lookups-failed-filtered-exports.md)
- [A damaged table of fingerprints looped forever](damaged-fingerprints-looped-forever.md)
- [Resumption depended on the order of rows](resumption-depended-on-row-order.md)
- [Rewriting a long catalog query allocated too much](catalog-query-allocation.md)
- [Signed zeros duplicated the rows of a resumed window](signed-zeros-duplicated-resumed-rows.md)
- [Signing out of the page while offline left the SQL visible](offline-sign-out.md)
- [A busy coordinator starved the commits of others](busy-coordinator-starved-commits.md)
- [Slow disks prevented every election](slow-disks-prevented-elections.md)
- [Slow disks let the leases expire](slow-disks-expired-leases.md)
- [Concurrent changes waited for each other's commits](concurrent-changes-share-commits.md)
- [Stored invalid UTF-8 merged distinct strings](invalid-utf8-merged-strings.md)
- [Subqueries in PARTITION BY, and those that read a column of USING, were refused](refused-subquery-forms.md)
- [Subquery images exceeded worker memory](subquery-images-exceeded-worker-memory.md)
- [The Java client's whole BigDecimal divided as an integer](whole-big-decimal-divided-as-integer.md)
- [The end of a result was cut at shutdown](unsent-result-bytes.md)
- [The files of an unmounted disk were never copied](unmounted-disk-stays-healthy.md)
- [The operator `~` had a lower precedence than in PostgreSQL](regex-match-precedence.md)
- [`\W` removed letters, and two spellings were refused](ascii-classes-and-row-count-spellings.md)
- [Patterns with many `\w` held workers after their cancellation](regex-classes-held-workers.md)
- [The recording client hung on virtual threads](client-virtual-threads.md)
- [The reload of a deleted partition stored nothing](reload-of-deleted-partition-was-skipped.md)
- [The repair of racks filled a disk again and again](rack-repair-repeated-forever.md)
- [The repair of racks ignored the repair rate](rack-repair-ignores-rate.md)
- [The sample of a range sort had no limit in bytes](unbounded-range-sample.md)
- [The sort for resumption failed streamed results](added-sort-failed-streamed-results.md)
- [Three commands destroyed a user's files](commands-destroyed-user-files.md)
- [Two equal DOUBLE sums in one query differed](reproducible-sums.md)
- [Two links to one file stored its rows twice](two-links-stored-rows-twice.md)
- [Two processes with one id](duplicate-node-ids.md)
- [Two references to a small WITH query exceeded the memory limit](small-with-query-over-many-lookups.md)
- [Two security findings that were left unchanged](rpc-proof-and-host-header.md)
- [Unordered results did not resume](unordered-results-did-not-resume.md)
- [Unread Flight streams held unlimited memory](unread-flight-streams.md)
- [Upgraded tables trusted footer bounds, and lost a partition column](upgraded-parquet-copies.md)
- [Valid parameters and startup options were refused](needless-refusals-of-clients.md)
- [Values beside the PostgreSQL fixes differed or were refused](merged-columns-constant-keys-and-interval-factors.md)
- [Values outside their type survived an upgrade](upgraded-values-outside-their-type.md)
- [Values outside their type were imported](values-outside-their-type.md)
- [Values that differed from PostgreSQL](values-that-differed-from-postgresql.md)
- [Voters stay fenced after an interrupted recovery](interrupted-recovery-keeps-fence.md)
- [Waiting queries outlasted the outage limit in a partition](waiting-queries-outlasted-partition.md)
- [Wide rows failed a PostgreSQL query](wide-rows-failed-streams.md)
- [Zone abbreviations, and infinite timestamps in other units](zone-abbreviations-and-infinite-timestamps.md)
- [`--state-dir` addressed another cluster](state-directory-addressed-another-cluster.md)
- [`DISTINCT ON` and windows ignored the order of a derived table](windows-ignored-the-order-of-a-derived-table.md)
- [`DISTINCT` could not be ordered by an aggregate with `FILTER`](distinct-ordered-by-a-filtered-aggregate.md)
- [`add-worker` and `drain` never ended beside appends of several files](add-worker-starved-by-appends.md)
- [`cluster restart-node` founded a second cluster](restarted-node-founded-second-cluster.md)
- [`cluster start` discarded confirmed changes](cluster-start-discarded-confirmed-changes.md)
- [`cluster start` replaced a table with an undecodable manifest](cluster-start-stored-undecodable-manifest.md)
- [`cluster start` with fewer workers omitted the last copy of a file](cluster-start-omitted-last-copy.md)
- [`date_trunc(?, t)` failed after several executions](described-constant-parameter.md)
- [`retail-cluster` advised deleting stored tables](retail-cluster-advised-deleting-tables.md)
- [`table list` answered before a change in doubt was decided](table-list-before-a-change-was-decided.md)
- [corr of a constant and NaN was NaN](corr-of-constant-and-nan.md)
- [pgjdbc rounded a decimal to an earlier execution's scale](pgjdbc-decimal-scale.md)
- [pgjdbc's offset still applied in nested expressions](pgjdbc-offset-in-nested-expressions.md)
- [pgjdbc's offsets applied in sessions that were in UTC](client-zone-of-session.md)
- [pgjdbc's timestamps were shifted by the JVM's offset](pgjdbc-timestamp-offset.md)
- [asyncpg truncated a fraction beside EXTRACT](fraction-truncated-beside-extract.md)
- [`$1 BETWEEN column AND $2` compared the parameters as text](parameter-bound-compared-as-text.md)
- [One disk of a backup that the previous release had started replaced the catalog](backup-of-previous-release-replaced-catalog.md)
- [Python refused the documented certificate authority](documented-ca-refused-by-python.md)
- [A CASE without an alias had another name than in PostgreSQL](name-of-case.md)
- [ON resolved names to the tables before a comma](on-saw-tables-before-a-comma.md)
- [`[[:print:]]` and `[[:graph:]]` knew only ASCII](printable-classes-were-ascii.md)
- [`N/?A|[Nn]one` did not match `none`](regex-alternatives-lost-case.md)
- [The parsing of a long pattern ignored cancellation](regex-parser-ignored-cancellation.md)
- [A join to a long series compared every pair of rows](series-join-was-a-product.md)
- [Subtotals lost a label that was spelled differently from its key](two-spellings-of-a-group-key.md)
- [A worker of an undone upgrade replaced the catalog on separate machines](undone-upgrade-on-separate-machines.md)
- [A coordinator with an empty disk adopted the group of an undone upgrade](empty-coordinator-adopted-undone-upgrade.md)
- [The catalog hid a WITH query, and regclass missed capital letters](with-query-named-like-catalog.md)
- [Consecutive drains failed a partly read export](consecutive-drains-failed-idle-export.md)
- [A damaged table of fingerprints looped forever](damaged-fingerprints-looped-forever.md)
- [Sorts over nested limits and limited outer joins did not resume](nested-limits-and-outer-joins-did-not-resume.md)
- [A worker with a stalled disk blocked the images that it relayed](stalled-relay-blocked-joins.md)
- [A series up to `now()` was shifted for pgjdbc outside UTC](series-up-to-the-clock-outside-utc.md)
- [The types of series and lists changed seven correct results](series-and-list-types-regressed.md)
- [A parameter of a series or a mixed list lost its time or fraction](parameter-of-series-or-list-truncated.md)
- [`AT TIME ZONE` converted a derived table's truncated date in the wrong direction](derived-date-at-time-zone.md)
- [The sum of a series or of `ntile` divided as a decimal](sum-of-series-divided-as-decimal.md)
- [A coordinator that can send but not receive delays changes](one-way-partition-delays-changes.md)
- [An export without its lookup key did not resume](lookup-export-without-key-failed.md)
- [Zeroed fingerprints repeated rows before the error](zeroed-fingerprints-repeated-rows.md)
- [A broadcast test undercounted connections](broadcast-test-undercounted-connections.md)
- [An equi-join ran as a cross join](equi-join-ran-as-cross-join.md)
- [A sort over an underestimated limit did not resume](underestimated-limit-did-not-resume.md)
- [Groups with a floating-point column did not resume](floating-point-groups-did-not-resume.md)
- [GROUP BY ALL grouped by an uncorrelated subquery, and a WITH query loses its guard](group-by-all-and-with-guard.md)
- [The fixes of series and offsets caused wrong answers](local-fields-regressed.md)
- [A parameter with many decimal places overflows `coalesce`](long-numeric-default-overflows.md)
- [A function dropped its parameter's offset, and the text of an instant had none](offsets-of-arguments-and-text.md)
- [An amount times three percentages overflowed from one million](product-of-three-quotients-overflowed.md)
- [A repeated parameter had several types, and one before a list was truncated](repeated-parameter-had-several-types.md)
- [A series from a truncated instant started in the day of UTC](series-started-in-the-day-of-utc.md)
- [Changes did no work while a lost coordinator's lease expired](changes-waited-in-series-for-a-lease.md)
- [Delayed queries queued twice](delayed-queries-queued-twice.md)
- [A recovery ended a valid lease](recovery-ended-a-valid-lease.md)
- [An append kept the layout of a replaced table](append-kept-the-layout-of-a-replaced-table.md)
- [Queued queries failed one group after another](queued-queries-failed-late.md)
- [An avoided worker forced a query onto a broken link](avoided-worker-forced-a-broken-link.md)
- [An upgraded request id skipped another partition's files](upgraded-request-id-skipped-a-partition.md)
- [A cut link between coordinators delays every change](cut-link-between-coordinators.md)
- [String bounds shifted a series](string-bounds-shifted-a-series.md)
- [A backup hid a lookup failure](backup-hid-a-lookup-failure.md)
