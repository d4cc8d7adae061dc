# The changes of two releases in detail

The changelog summarizes these lists for users.

## Added between `64e145e1` and `a0f03ee6`

- `UPDATE`, `DELETE`, `MERGE` and `TRUNCATE`, with subqueries, `FROM` and `USING`; `RENAME TO`, `ADD COLUMN`; schemas and
  `search_path`; plain views. See [Writes](../docs/writes.md).
- Transactions with savepoints over the PostgreSQL protocol. One commit covers all tables, views, materialized views and grants.
- Temporary tables and views, which end with their session or its coordinator.
- `COPY FROM STDIN` in the formats text, CSV, binary and Parquet, and `COPY TO STDOUT` in binary.
- Pipelined executions of one `INSERT` run as one statement, and `CREATE INDEX` is accepted without effect, so `pandas.to_sql`
  works.
- The resource group property `storage_limit`, and the error `STORAGE_LIMIT_EXCEEDED`.
- `bench faults` audits SQL transactions.
- [Roles and grants](../docs/security.md#roles-and-grants) on schemas, tables, views, columns and lookup tables, and `--private`.
  A change applies to the next statement on every coordinator.
- Hashed tokens. Tokens, resource groups and certificates change without a restart.
- [Tools](../docs/postgres.md#system-catalogs) work with their default settings: Superset, Ibis, connectorx, ADBC and psqlODBC
  were run; statements in the style of Grafana, Metabase, DBeaver, Tableau and Power BI are replayed.
- [History](../docs/operations.md#history): `system.queries`, `system.table_changes`, `system.nodes`, `system.tables`, and the
  metrics `zaffre_query_duration_seconds` and `zaffre_query_failures_total`.
- The page shows the history, the tables, running loads and warnings, has a link for each query, and fits a phone.
- `WITH RECURSIVE`, `pg_cancel_backend` and `pg_terminate_backend`.
- [Arrays, JSON and TIME](../docs/types.md#arrays-and-json) in expressions and results; `unnest` and other set-returning
  functions, `LATERAL`, a correlated `LIMIT`, `TABLESAMPLE`, `format`, `try`, `to_char` of numbers and Trino's date functions.
- `"durable": true` lets a result survive a crash or power loss of its coordinator, and every spooled HTTP result survives
  SIGTERM. The Java client and the shell continue at their offset (`sql --durable`, `--reconnect-timeout`).
- Rolling upgrades from this release on: negotiated protocol versions, a cluster version in the catalog, and `cluster finalize`,
  with a way back until then.
- `cluster backup` and `cluster restore`: one catalog version of a running cluster, incremental, to a directory or S3, restorable
  on any number of workers.
- `cluster start --racks`, `bench steady --upgrade` and `benchmarks/rolling-upgrade.sh`.
- The shell keeps `SET` and `RESET` for its later statements.
- Workers copy lookup caches in bulk from each other, so warm queries wait for no owner. The lookup cache is 17% of
  `worker.cache_limit`, and holds 20M small rows on a worker with 4 GiB.
- A query's lookup barrier starts at its submission, and overlaps planning and dispatch.
- An overload refuses interactive queries early, also before the planner. Batch concurrency rises gradually beside dashboards.
- A restarted coordinator warms the cluster up on its clients' repeated statements.
- `bench steady` reports the times of the admitted dashboards (`admitted_ms`).
- A query has one retry budget, and a table maps each error to an action. A coordinator tracks its workers' faults once for all
  queries.
- A worker names the query that is exhausting its heap, and that query fails at this worker's loss.
- A query that waits holds no thread of the coordinator.
- `benchmarks/worker-faults.py` measures `steady` while workers and racks fail.
- Batch tasks leave a fifth of a node's execution threads while interactive queries run, and three quarters during a burst of
  them.
- A Flight SQL stream is encoded by up to four threads and sent without a copy. Pages are also encoded ahead of parallel HTTP
  fetches.
- Nodes emit Flight Recorder events for each phase and time slice of a query; `benchmarks/QueryTimeline.java` prints the critical
  paths.
- The coordinators of a local cluster divide half of the cores instead of a quarter, so they also warm up on a machine with 8
  cores.
- Loads from [S3](../docs/sources.md#s3), [CSV](../docs/sources.md#csv),
  [Iceberg and Delta Lake](../docs/sources.md#iceberg-and-delta-lake); `table sync`; `COPY` with an S3 URL;
  `sql --output FILE.parquet`.
- Join indexes for string and composite keys, and for dimensions with validity ranges. A search for one string skips blocks by
  fingerprints.
- A load overlaps its batches, and a view aggregates several partitions at once.
- `bin/retail-cluster --last-days` and `--dates`; `bench steady --setting` and `--a1-multiplier`; `benchmarks/durability.py`.
- `cluster init` creates the catalog of a new cluster.
- The catalog's log holds commands: changes of different tables never conflict, one commit covers several tables, and it sends and
  stores only what it changes.
- A coordinator holds 1.75M files and 5,000 tables in about 650 MB of heap ([placement](../docs/storage.md#replicas)).
- The coordinator prunes every scan by the bounds of its files, and starts tasks only on workers with remaining splits.
- `benchmarks/metadata.py`.
- Each table has a load history: `table append` loads only the new files of a directory, and says how many it skipped.
  `--new-files-only`, `--allow-column-changes`.
- Parquet timestamps in 12-byte arrays, and Spark's legacy calendar.
- `CREATE TABLE [AS]`, `INSERT` and `DROP TABLE` for admins, over all protocols.
- The layout properties `partition_by`, `distribute_by` (range or hash), `bucket_count`, `cluster_by` and `file_rows`.
- Loads, deletes and compaction run on the workers as batch plans that spill, show progress and repeat only the units of a lost
  worker.
- A session time zone: the PostgreSQL start-up parameter, `SET [LOCAL] TIME ZONE`, `"settings": {"timezone": ...}` over HTTP
  (`QueryRequest.withSettings`), and the Flight header `zaffre-timezone`.
- `pg_catalog` and `information_schema` over HTTP and Flight SQL; `set_config`, `SHOW ALL` and custom session parameters.
- Flight SQL update calls. `TIMESTAMPTZ` parameters over HTTP (`Instant` and `OffsetDateTime` in the Java client).
- Dollar-quoted strings, numeric escapes in `E'...'`, `TABLE name`, and a literal of any type (`int '1'`). Queries may nest 1,000
  levels instead of 64.
- `AS MATERIALIZED` is honored. `GROUP BY DISTINCT`, constant expressions in `LIMIT`, any comparison with `ANY` or `ALL` of an
  array, and percentiles of intervals.
- A change of one table keeps the cached plans of the others. Calcite is no longer a dependency.
- The types `TIMESTAMPTZ`, `INTERVAL` and `NUMERIC`, as columns, results and parameters of every interface
  ([types](../docs/types.md)).
- `age`, `make_interval`, `justify_hours`, `justify_days`, `justify_interval`, `timezone`, `statement_timestamp`,
  `transaction_timestamp`, `date_trunc` with a zone, `AT TIME ZONE` with a column, an abbreviation or an offset, ISO 8601
  intervals, and the literals `'now'` and `'today'`.
- Sorts that select lookup columns resume, and are suspended while idle, although the lookup rows change. Unordered aggregations,
  and windows and sorts with ties, are spooled in about half the time.
- `generate --preset full`, `--last-days`, `--slice` and `--dates`, whose answers `bench` checks. `bin/test --quick`.
- Materialized views: `CREATE`, `DROP` and `REFRESH MATERIALIZED VIEW`, and `DROP TABLE ... CASCADE`. Every
  write keeps them current, and they commit with their tables.
- `bench faults` reads changing tables and a changing dimension through materialized views too, if its user is an admin.
- `benchmarks/view-changes.sh` measures loads, and the dashboards during writes, under `benchmarks/layout.sql`.
- Queries use materialized views without being changed: other spellings and join orders, coarser groups, filters, joins and
  lookups on grouping columns, grouping sets, `DISTINCT` aggregates, set operations and subqueries. `EXPLAIN` says why it rejected
  a view.
- `use_materialized_views = off`, as a `SET` parameter, in the `settings` of an HTTP submission, and as the Flight header
  `zaffre-use-materialized-views`.
- `pg_class`, `pg_matviews` and `pg_get_viewdef` describe materialized views, so psql's `\dm` and `\d+` work.
- `ALTER TABLE name SET (properties)`, or `RESET (keys)`, rewrites a table in batches of partitions, beside queries, appends and
  deletes. It resumes when it is repeated.
- The property `cluster_join` sorts the rows of each file by columns of a dimension.
- A hash bucket keeps its workers across writes; drains, additions and repairs move whole buckets.
- The ranges of a partition are disjoint also when the source files mix partitions. Appends to a partition are merged with its
  files in the background.
- The tail of a table has a limit, beyond which appends are distributed at once.
- Aggregations, windows and partitioned joins by the hash key of a table or view run on the workers that hold its buckets, with
  their lookups and top-N. See [Distributed plans](../docs/architecture.md#planning).
- A filter with `=` or `IN` on the hash columns reads only those buckets.
- A lookup precedes an aggregation wherever that costs less, at any cluster size.
- The first query after a start or a dimension change gets the same plan as later ones.
- A small `LIMIT` reads few files on few workers, also with an `ORDER BY` that follows the table's ranges
  ([Limits and large sorts](../docs/layouts.md#small-limits)).
- A filter on a dimension's column skips the blocks of a table that is ordered by it, also right after the dimension has changed
  ([Segments](../docs/storage.md#derived-files)). `zaffre_skipped_blocks_total` counts them.
- Large sorted results are produced in ranges, so an abandoned one costs a fraction of its bytes and CPU. `spool.background_rate`
  bounds the ranges that no client needs yet.
- Queries share cached rows of Redis 7, Valkey and Redis Cluster, which `CLIENT TRACKING` invalidates by key. A row takes one
  command.
- The lookups in flight adapt to a store's latency and throttling.
- `lookup_simulator.update_rate` and `bench profiles` change profiles during a benchmark, and `bench faults` checks that no query
  sees an outdated one.
- An interactive query needs no release messages: a worker exchanges 3.4 messages for a dashboard query instead of 5.6.
- A PostgreSQL statement holds no thread while it waits for its rows or its client.
- `benchmarks/dashboard-latency.py` shows where dashboard queries wait.
- Queries share cached lookup rows while the store changes, and each key has an owner among the workers, so the store serves it
  once for the cluster.
- A function of a clustered date or integer column skips splits, bounds cross an offset in a join, and
  `a = b OR (a IS NULL AND b IS NULL)` is a join key.
- Arrow pages are encoded ahead of the client, and exported text is validated once for each frame.

## Fixed between `64e145e1` and `a0f03ee6`

- A write whose build side proves too large to broadcast is planned again with partitioned joins, like a query.
- A PostgreSQL client that cancelled a write during its commit was told `57014`, although the write could take effect.
- A nested Parquet column no longer breaks `SELECT *`.
- Statements continue when the catalog's leader is lost during a change and `fsync` takes up to 2 s.
- The Java client no longer spends a fetch's attempts on pooled connections that a stopped coordinator has closed, and tries a
  coordinator that timed out last.
- A dashboard with many missing keys no longer waits behind the lookups of batch queries.
- An owner that is cut off from the lookup store delays its keys by about 1 s instead of 4.4 s.
- The loss of a rack, at once or worker by worker, stalls no query and fails none.
- A worker that gets SIGTERM waits for no slow client, and a rolling restart does not recompute an export for each worker.
- A write does not wait for a suspected worker when others can store its files.
- In an outage of the lookup store, a query scans twice instead of up to five times.
- A query that reads a few blocks of many files is no longer classed as batch work.
- An image build never ended for keys that are multiples of 0x9E3779B97F4A7C15.
- `file_rows` applies without another property.
- A view with five or more self-joins is matched in any order.
- Compaction and repair visit only the tables that have changed.
- Grouping by a string column of a dimension with up to 65,000 rows was many times slower when over a quarter of its values were
  distinct.
- `LEFT JOIN` of an aggregated fact table with a larger dimension scanned the dimension twice instead of using its shared image.
- Sorted exports no longer pay for the keys that only break ties.
- A Redis hash whose fields had all expired counted as a row; it is absent now.
- An outage of the lookup store takes less CPU time, because a worker's requests share their retries.
- A store that throttles but makes progress no longer fails queries.
- A slow lookup store no longer gets queries without lookups refused.
- Every lookup failed on a single server that has modules, such as Redis 8.8 and Valkey 9.1.
- Above `exchange.fan_in` workers, the coordinator no longer holds each start for `transport.batch_delay`.
- A worker prepares the starts of a burst on all its execution threads, so results and releases no longer queue behind them on a
  network thread.
- A terminated command could take effect after a later one that changed nothing, such as a delete that found no row.
- One disk of a changed backup, or of an undone upgrade, could replace the catalog of a stopped cluster.
- Nodes with empty disks founded a second cluster while the others were absent.
- Each change took about 17 s while the link between two coordinators was cut, and concurrent changes on several coordinators
  could be `BUSY` on slow disks.
- With thousands of files on a worker, a table change or a worker's loss no longer stalls queries for seconds, and the first
  filter on a column no longer reads every file's index.
- A coordinator with many files or tables no longer hangs or runs out of heap.
- An append no longer reports "Nothing changed" for a reload after a correction or a partial delete, for an identical file of
  another directory, or for a used id with another predicate.
- A late file or a `._COPYING_` file no longer duplicates rows. Rows outside `--replace-where`, and files of another table, are
  refused.
- INT96 timestamps that overflowed in Spark are read, and a file with the ALP encoding is called unsupported instead of malformed.
- Imports and rewrites ignored the memory limits and priorities. A terminated `table` command kept converting files.
- A catalog query that joined `pg_proc` or grouped an empty relation returned no rows.
- `now()` changed within a transaction, and the start-up time zone was ignored.
- `target_session_attrs=primary` and `idle_in_transaction_session_timeout` prevented a connection.
- A quoted alias no longer hides a column of another case. `GROUP BY ALL` beside an uncorrelated subquery, scalar `VALUES` and
  untyped date parameters work.
- A list of 50,000 ids plans in under a second.
- Time zones follow PostgreSQL for every client.
- Small quotients and averages keep their significant digits. `(25.0 / n) / ((4000.0 / n) * (9000.0 / n))` was 0 for a large `n`.
- Monthly series from a month's end, ties in `round` of a `DOUBLE`, and `char` without a length follow PostgreSQL.
- A Redis Cluster is reachable through a host name or with announced host names, and redirections without a host are followed.
- Lookups of a restricted Redis user no longer make the server evict rows.
- Idle small results no longer take the spool's reserve for pages.
- `NOT unknown` read a column of that name as NULL, and `-x ^ 2` had the wrong sign after `DISTINCT ON`.
- Unicode properties and case folding in regular expressions used old tables. Long patterns took seconds to parse, also after a
  cancellation.

## Fixed between `72eaf68` and `64e145e1`

Stored data:

- `cluster start` no longer undoes table commands, or loses changes with fewer nodes or beside running ones. It applies a raised
  `--replicas` and keeps drains. `--state-dir` addresses only its own nodes, also after a move or a copy.
- A coordinator that is cut off during `cluster recover` returns no outdated rows. The first change after a recovery waits about 7
  s for an absent coordinator.
- Changes wait only once for a coordinator that can send but not receive.
- Under overload, an interactive query that is repeated or has waited for an image no longer queues behind the newer ones of its
  application.
- `cluster recover` loses no confirmed change, and a node from an earlier recovery, a tested backup or an undone upgrade no longer
  rolls a cluster back.
- An append or delete that overlapped `table replace` could be confirmed with too few replicas, and an append with NULL partition
  values.
- A terminated command cannot overwrite a later change. A repeated append is recognized after a new column or a drain.
- A change verifies its copies before it commits, and waits for two racks. Files regain their copies after a rack's outage, a
  failed disk, and beside a full worker. `drain` ends beside steady appends, and never gives up a last copy.
- A full disk or an unreadable manifest no longer disables other tables. A duplicate node id is refused.
- `bench faults`, `generate`, a node's start and a failed export no longer destroy a user's files.
- Imports, predicates and upgrades keep partition values, types and text, in every locale and through symbolic links.
  `--on-workers` keeps all files whose bytes differ.
- `drain` keeps a substitute until the assigned workers have their copies. `add-worker` of a drained worker ends beside steady
  appends.
- A paused or unreachable coordinator no longer stops the repair of copies. A worker without space for its files gets substitutes,
  and a new voter copies the manifests during a repair. A compaction no longer moves rows into one rack.
- Identical files below another partition directory are no longer skipped as a repeat. An append of `latest/batch` has the value
  of `latest -> day=3`. Links below the source and links to files also give an append the partition values of their targets.
- A later worker's directory no longer undoes a restore. `table list` waits for the outcome of its coordinator's change in doubt.
- Exhausted inodes no longer disable changes. A running node restores an emptied `tables/`.

Answers:

- An export that resumed while memory was short could lose rows, and `ORDER BY ... LIMIT` could lose its order.
- References to one relation agree, also with `random()`, ties, `LIMIT`, `DOUBLE` sums and changing lookup rows.
- `100.`, `corr`, `to_timestamp`, `USING`, `IS DISTINCT FROM`, `count(DISTINCT t.*)`, constant group keys and ordered `string_agg`
  follow PostgreSQL. So do `DISTINCT ON` over an ordered subquery, `DISTINCT` ordered by a filtered aggregate, interval factors
  and reused table aliases.
- `ALL` and `ANY` over an expression no longer compare every pair of rows. `a ~ b || c` matches before it concatenates.
- `N/?A|[Nn]one` matches `none`. A join to a long `generate_series` no longer compares every pair of rows.
- `date(x)` matches the key `x::date` of grouping sets. A `WITH` query can have the name of a catalog relation such as `pg_type`.
- Row counts in parentheses, as SQLAlchemy's `fetch` writes them, and `TIMESTAMP(p) WITHOUT TIME ZONE` are accepted.
- Lookups return no superseded row after a Redis Cluster failover or takeover, ignore removed nodes, and match keys of other
  numeric types.
- Redis lookups no longer fail on a slow link, or because the server refuses the keys of another query.
- `NULL NOT IN` a Redis Cluster table uses the primaries that answer, and is retried while the cluster is down or after a primary
  has closed its connections.
- Redis replies are measured and stay within `lookup.max_in_flight_bytes`, so a server with that much free memory evicts no rows
  for them. A join that reads one string field took twice as long, and one that reads five 3.6 times, or 7.5 times without the
  permission for `HSTRLEN`.
- Mapped images, window files and new segments are verified when they are read back. A join on an image beyond
  `worker.cache_limit` took about ten times as long, and a window in files is slower too.

Clients:

- A truncated page never looks complete. Bound values keep their meaning, and a prepared statement is checked again after a table
  change.
- Flight SQL lists a catalog with an empty name, without which ADBC's Java driver finds no table.
- Where pgjdbc's `?::timestamp` or `coalesce(column, ?)` is compared with `now()`, it is in the JVM's zone until
  `SET TIME ZONE 'UTC'`. In the simple query mode, a cursor's timestamps are no longer shifted.
- asyncpg's pool, its parameters beside `EXTRACT`, inlined arrays and lists of UUIDs work. `$1 BETWEEN column AND $2` no longer
  compares text.
- A parameter keeps its time of day or fraction in `generate_series`, and in a list of mixed types.
- `GROUP BY ALL` keeps the row of an empty aggregation beside an uncorrelated subquery.
- asyncpg can repeat a parameter in contexts of different types. An amount times three percentages no longer overflows.
- After SIGTERM, a coordinator waits for open PostgreSQL cursors and transactions, for up to `node.shutdown_timeout`.
- Wide rows, slow readers, keepalive pings and SIGTERM no longer cut a Flight or PostgreSQL result.

Crashes, hangs and recovery:

- Regular expressions, pivots, many window functions, large strings and constants, wide tables, large Redis hashes, prepared
  statements, uploads and unread streams no longer exhaust a node's memory. Cancellation reaches planning, long patterns and long
  searches.
- Replicas take the work of a worker whose disk stalls, fails or is damaged (`storage.disk_timeout`). Elections succeed on slow
  disks, and a command notices a silent coordinator.
- Catalog leases are renewed while the leader is lost or waits for its disk, and a coordinator's concurrent changes share commits.
- A restarted node stores files and votes during its warm-up. The Java client, the shell and `bench` no longer deadlock while
  classes load.
- Queries wait for each other's spill space and subquery images instead of failing. Large `IN`, `NOT IN` and `EXISTS` run
  partitioned.
- A partly read result that cannot be recomputed no longer fails with `WORKER_LOST` because a worker that only scans for it needs
  space.
- An interactive query near `execution.spill_limit` no longer restarts repeatedly, or fails, because of its own backup attempts.
- Partly read windows, aggregations, sorts with ties, partitioned joins, limits, unions and joins to subqueries resume after a
  worker's loss. While idle, they yield their space and do not delay a drain. They take 1.4 to 2 times as long to spool, and 8 to
  24 bytes of the coordinator's disk for each row.
- Partly read results also resume with nested limits, with a limit or `random()` over an outer join, and after a change of the
  lookup rows that filter an export.
- A join on an expression of several tables, or on a looked-up column beside an inequality, ran as a cross join.
- An idle result that cannot be recomputed, such as a sort over lookups, moves to its coordinator's spill space when a drain or
  another query needs its workers. A union of that kind delivers its first page only after its aggregations, which no longer fail
  each other with `WORKER_LOST`.
- Overwriting a source file during its import no longer ends the node. Clustered imports, many joins and outdated images stay
  within memory and disk.
- A table change no longer waits for the memory of blocked queries, as during an outage of the lookup store.
- A query that starts just after an outage of the lookup store no longer fails with `LOOKUP_FAILED`.
- A coordinator with a stalled disk is unhealthy, and its results continue from memory. A long query survives repeated faults of
  links to the lookup store.
- A worker's full disk, damaged file or lost store link no longer fails a query at once while the other replica pauses, restarts
  or warms up.
- Repeated resets of workers' connections no longer fail a query as if it had ended those workers.
- An interactive query of over 15 s is no longer retried forever beside a worker with a full disk, or failed by one without a
  store link.
- A worker's fault that has ended no longer makes another worker's fault fail a query. A worker sorts or aggregates for a
  coordinator that cannot spill.
- A coordinator with many concurrent changes no longer makes the changes of other coordinators fail with `BUSY`.
- In a partition, an outage of the lookup store, a pause of workers, or a loss of one after another, queries that cannot run fail
  within 30 s. One silent Redis node or unparsable field fails only its own readers.
