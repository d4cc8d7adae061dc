# Execution model

Decided before any measurement, from the design and from what the operators need. Figures that test these choices are in
the entries on speed.

## Who owns a batch

Problem: all query memory is off-heap and must be freed at a known point, and eight kinds of operator pass batches on.

| option | for | against |
| --- | --- | --- |
| Reference-counted buffers | An operator can keep a batch without copying | Every operator must release on every path; one allocation for each column and batch |
| Borrowed batches, memory owned by the operator's context | No counting, no allocation in steady state; closing a context frees everything | Whoever keeps rows must copy them |

Chosen: borrowed. The operators that keep rows (sort, aggregation, lookup join, exchange) all want a compact copy anyway.
The price is one rule in `Pipeline`: an operator is asked for output only while every later operator needs input.

Dictionaries would break that rule, because a kept row holds a code. So a dictionary is append-only and outlives the task:
the scan interns each low-cardinality column into one dictionary for the table version. That also makes codes comparable
across row groups, which lets an aggregation index its groups by code.

## Four layouts

Every integer, date, timestamp and short decimal is a long in a vector. Narrow vectors would multiply each kernel by four
widths; a batch stays in L2 either way. Width matters in the column cache, in images and in frames, and those pack values.

## A task is one thread's pipeline

Trino has tasks with several drivers and local exchanges between them. Here a task is one driver, and a stream joins two
tasks. Operators then share no state, and a spill is local to one operator. The cost is more streams: 15 producers and 15
reducers have 225. The number of tasks therefore follows the estimated rows (`exchange.rows_per_task`).

## A virtual thread coordinates each query

Tasks never hold a thread while they wait. The coordinator's control flow (acquire images, sample, lay out, run, retry,
release) is different: as a chain of futures its clean-up paths multiply, and as straight code it is one loop with a
`finally`. It runs on a virtual thread that touches no rows and waits only through `QueryScope`, so the number of operating
system threads is still fixed.

## The design at `a0f03ee6`

A task is a single-threaded `Pipeline` of operators. Batches of up to 4,096 rows are off-heap and borrowed: each operator reuses
its output memory, and whoever keeps rows copies them. An operator that waits returns a future, so the thread count does not
depend on the query count. Vectors have four layouts (long, double, 128-bit integer, string), and strings stay dictionary-encoded,
also across an exchange if a column has at most about 16,000 values that repeat within a frame.

A scan filters packed [segments](../docs/storage.md#segments), and absorbs the many-to-one joins that follow it (`JoinedScan`): it
reads each fact row's image row and the narrow dimension columns from files that earlier queries have derived. In a split that is
ordered by a joined column, `BlockSelector` first skips blocks by a [summary](../docs/storage.md#derived-files) of that column.

`OutputOperator` partitions rows and encodes them as checksummed, bit-packed frames. Each pair of tasks has its own stream with
its own credit; the window starts at 64 KB and doubles while the receiver keeps up. A frame for a task on the same node bypasses
the transport. If the root fragment has no steps, the coordinator appends the frames to the spool as they are. A fetch transcodes
a row range of frames straight to Arrow or JSON.

A result outlives its process if it is *persisted*: `ResultPersister` spills and syncs its segments on threads of its own, and
then writes an index that names them. `DurableResults` does that at `SPOOLED` for a durable query, and at shutdown for the other
HTTP queries. A starting spool deletes every segment that no index names.

`coordinator/history` queues a record when a statement ends; one background thread adds the workers' usage and appends it to
bounded logs. A query of `system.queries` collects the rows of all coordinators and plans them as constants.

Every buffer belongs to a `MemoryContext` (operator, then query, then the node's pool) and is freed when that context closes. A
pool returns freed blocks to the system after 30 s without reuse. `MemoryArbiter` applies the
[pressure policy](../docs/workloads.md#a-workers-memory-and-disk) on workers and to the root tasks of a coordinator. An operator's
input batch has at most 1 MB, or one row.

`worker.cache_limit` is split among column chunks (48%), broadcast images (35%) and lookup rows (17%). An image that queries use
stays mapped even beyond its share. `zaffre_cache_bytes` is the memory that the caches have allocated, and
`zaffre_broadcast_mapped_bytes` the loaded image sections. Those within the share are verified copies in memory. The others are
page cache, so each read uses a verified copy of its 256-byte block, which makes their joins several times slower. These checksums
take 1.6% of the section in memory. The mapped files of large windows and partitioned joins are verified too. A mismatch fails the
attempt with `DATA_CORRUPT`, and the query is retried.

Rejected queries of each class try again one at a time, and one more for each new query of the same application. When workers have
rejected a query for 1 s, the coordinator suspends its queries whose clients have been idle for 2 s: their tasks end, and a new
attempt continues at the next fetch that needs rows, or after 30 s if the spool has space. A
[deferred result](../docs/results.md#delivery-modes) that is partly delivered is never suspended; its rows wait in the workers'
spill files until they are read, deleted or expired.

Counts and sums by integer or dictionary keys use a `PackedTable`: a row's keys form one word and its addends usually another, so
a row updates one cache line once. Other aggregations use a `GroupTable`. A partial aggregation emits its table when few rows find
an existing group; a final one spills to hash partitions.

A large `ORDER BY` is partitioned by ranges from a sample. If its first key is a scanned column, `SortRanges` also divides it into
consecutive plans. `RangeSchedule` starts each when its client is about to need it, or else in its turn of the `BandwidthBudget`.
A small limit first runs as `LimitTrials` on the files that sort first. [Limits and large sorts](../docs/layouts.md#small-limits)
has the rules.

## From SQL to tasks at `a0f03ee6`

`sql/parser` is the only code that reads SQL text: a recursive-descent parser with PostgreSQL's precedence, which produces the
records of `sql/ast`. `sql/system` supplies `pg_catalog`, `information_schema` and the session parameters to the binder. Each
protocol builds the same session record for each statement.

`sql.function` holds the type rules. One `FunctionBinder` for each statement turns operators, functions and casts into the
engine's primitives, and inserts the session's zone and times as literals, so workers have no session. `NUMERIC` and `INTERVAL`
have 128-bit forms that sort as integers, so sorts, joins, exchanges and segments treat them as wide decimals.

`sql/view` analyzes the definitions of [materialized views](../docs/views.md), and runs before the optimizer: it replaces the
tables below an aggregation by a scan of a view's states, united with the fact rows that the view does not cover. A view's name
expands to its definition, which is then answered in the same way.

1. `QueryRegistry` takes the request. `DistributedEngine` pins the current table versions, and `QueryPlanner` returns a
   `QueryPlan`: a tree of fragments. A fragment is a chain of steps, because the build side of a join is an image and every other
   input is an exchange; the two sides of a partitioned join share one. The spool admits the query or answers `BUSY`.
2. `PlanExecution` gets the plan's images from `ImageDirectory`, which builds the missing ones by running plans of its own. Each
   string column of a large table has its own builder, and shared sections travel compressed. A worker that lacks a section of an
   image pulls half of it through each of two trees of workers. No worker has children in both, so each sends one copy at most.
   [Dimensions](../docs/storage.md#images) covers table changes and restarts.
3. `AttemptPlanner` prunes each scan by the bounds of manifest parts and files, decides which workers scan, and writes a
   `LayoutSpec` with the remaining ranges of splits. `Attempt` sends it, the same bytes for all, down the `DispatchTree`.
4. Each node derives the same `TaskLayout` from it and starts its own tasks. An execution thread does that, ahead of all tasks,
   and reuses the decoded records that the plan shares with earlier ones (`RecordCache`). A worker picks its splits from those
   ranges, and prunes them by their own statistics. A split goes to the same holder in every query, so it is cached once, and so
   do all files of a hash bucket. A worker reserves the minimum memory of its tasks at once or rejects them all; the coordinator
   then starts a [backup](hedging.md) or tries again.
5. When the root task has every end marker, and the markers account for each split exactly once, the query is `SPOOLED`. A marker
   holds a count and a 64-bit fingerprint of split ids for each scan (`SplitSet`); only a satisfied limit excuses the scans below
   it. A worker frees a query's memory when its own tasks end, without waiting for the client or the coordinator, except for the
   output that it retains for backups.

`plan/access` decides what a user may do, from the roles and grants of the statement's pinned catalog. The binder asks it for each
relation and column that the text names, before any rewrite, so the choice of a view or a plan cannot change the decision. Arrays,
JSON and `TIME` are variants of `VARCHAR` that hold PostgreSQL's text form, so only their functions and `Unnest` know them.
