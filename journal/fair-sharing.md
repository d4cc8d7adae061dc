# Fair sharing on the coordinator

Problem: every coordinator resource was first come, first served, and some had no bound. Six long `IN` lists held all planner
threads, 461 finished queries kept their plans until the heap ran out, 2,000 queries of one client delayed dashboards by over
9 s, and a fixed row count made every dashboard of a 60 TB table a batch query. On loopback all clients are one user, so
fairness among users alone fixes none of these.

Figures are single runs of `benchmarks/isolation` on a heavily shared machine, where the undisturbed p99 was 7 to 28 ms.

## Two mechanisms

- What waits is ordered by `FairQueue`: self-clocked fair queueing over user, application and connection.
- What is held is divided by `UsageLedger`. An admitted query is never dropped, so shares cannot be enforced by preemption, and
  fixed shares would waste most of a resource among 3,000 mostly idle users. Instead an owner must leave headroom in proportion
  to what it holds. A property test shows that holdings converge to the priorities. The cost is that a sole application gets
  84% of a limit.

## What an application is

| key | outcome |
| --- | --- |
| The connection | Not built as the main key: a client that opens one for each request gets a share for each query |
| A hash of the statement without literals | 2,000 equal shapes: p99 39 ms. 2,000 different shapes took 2,000 shares and made their own cost typical: 152 of 250 dashboards failed |
| The same, with all first-seen shapes as one application (chosen) | 2,000 different shapes: no failure, p99 52 ms. Measured together with a cap on the running queries of small clusters, which had been 10,320 interactive and 516 batch on two workers |

A flood that repeats each of hundreds of shapes still gets a share for each, within its user's share.

## Classes

An absolute limit cannot work: a dashboard at 60 TB and an analyst on one host both scan about 2M rows for each core. A split by
share of the total work was rejected on paper, because dashboards can be most of the work. What sets them apart is that they
are frequent, so the limit is three times the 75th percentile of recent plans. A plan counts as 1/n if its application has n
unfinished ones, and an application gives at most 20 samples a second, so that neither a backlog of large queries nor a stream
of tiny ones moves it.

A wrong idea: sample only plans that get their permit at once. A large cluster that starts under load would then class
everything as batch, queue it, and never learn. The classifier is tested on synthetic arrivals only, at four data sizes.

## Sockets that never read

| design | p99 beside 400 sockets |
| --- | --- |
| A 3MB window only by reservation, and otherwise one 128KB chunk and no decoded rows | 314 and 604 ms: the encoders queued hundreds of writes on the event loops |
| The same, and such a stream's encoder waits until the event loop has taken its write (chosen) | 96 and 11 ms |

Resetting every stalled connection would be simpler, but would also break clients that merely pause. It is the last resort, at
`http.buffer_limit`.

## Long IN lists

| step | p99 beside six lists of 100,000 values |
| --- | --- |
| A separate planner thread for long statements | 152 and 222 ms, with collector pauses of up to 135 ms |
| One placeholder for a list, so that Calcite never sees it | 346 ms: the queries now reached the workers within the measurement, whose network threads decoded and pruned them |
| Workers prepare large plans on another thread | 167 to 180 ms |

What remains are young collections of 10 to 100 ms on every node, because a literal is three objects and each task builds its
own set. A packed list in the plan, shared by the tasks, is untried.

## Threads

A query's control flow blocks a platform thread, so a backlog of thousands had as many. A query now takes a start permit before
its thread. It cannot simply take its run permit first, because its subqueries need run permits too.

## The shares at `a0f03ee6`

| resource | limit | how it is shared |
| --- | --- | --- |
| Planner | Threads, from `node.cpu_count` | Statements that were last planned within 20 ms, other statements, and those over 32,768 characters have separate threads. An [overload](../docs/workloads.md#overload-and-starts) refuses statements before they are planned. Planning stops when its client leaves, or as `QUERY_TIMEOUT` after 1 min |
| Running queries | `coordinator.running_small_queries` (interactive), `coordinator.running_large_queries` (batch) | A fair queue by scanned rows. An interactive query that enters it more than 3 s after its start precedes the others of its application. Users and applications within their share start at once, up to twice the limit. For 20 s after an interactive query is rejected by a worker or exceeds 10 s, a third of `coordinator.running_small_queries` run. A query that waits for a [slow lookup store](../docs/lookup-tables.md#slow-and-throttling-stores) does not count |
| Open queries | `query.max_open_count` | Headroom |
| Large results that are not yet spooled | `query.max_export_count` | Headroom |
| Statements, plans, and Flight and PostgreSQL requests | `query.heap_limit` | Headroom. A statement is charged for its expanded terms and constants while it is planned. A finished query keeps only a summary of its plan. One that needs half of the limit is `MEMORY_LIMIT_EXCEEDED` |
| Spool | `spool.memory_limit`, `spool.disk_limit` | Headroom. Small results need no disk |
| HTTP buffers | `http.buffer_limit` | Pages get 3MB each from half of the limit, with headroom, and 128KB otherwise. Above half, request bodies over 64KB are `BUSY`. PostgreSQL rows above 500KB wait for a share of a third of the limit, which each holds until it is sent or its client has stalled for 5 s. At the limit, the most stalled connection is reset; an HTTP fetch can be repeated |
| Flight buffers | A quarter of `node.memory` | Headroom. Beyond a third of `http.buffer_limit`, a stream whose client does not read holds one batch. See [Flight SQL](../docs/flight-sql.md#results) |
| HTTP, PostgreSQL and Flight connections | `http.max_connections` | A new connection closes the least active one; those with an open Flight call come last |

*Headroom*: to take more, a query must leave free an eighth of what its user holds plus a sixteenth of what its application holds,
divided by the priority. One application can therefore fill about 84% of a limit, and freed space goes to those that hold the
least. Batch work also leaves a tenth of the limit free.

Outside the spool's limits, a Flight stream holds its current batch and 2MB for the socket, or 16MB while all streams together
hold less than 1/128 of `node.memory`.

## Dashboards beside overloads

[`benchmarks/isolation/run.py DATA --seconds 6`](../benchmarks/README.md#isolation), with all clients as one user. This is one run
of 300 dashboard queries for each figure, on 24 cores of a machine that other work shared (load average 19 to 30).

| load | p50 before / beside, ms | p99 before / beside, ms | ratio | failed dashboards | the load's requests |
| --- | --- | --- | --- | --- | --- |
| none | 16 / 12 | 28 / 18 | 0.7 | 0 |  |
| backlog | 10 / 9 | 17 / 50 | 2.9 | 0 | 2000 admitted |
| varied-backlog | 8 / 7 | 12 / 49 | 4.2 | 0 | 2000 admitted |
| cheap-backlog | 7 / 5 | 10 / 29 | 2.8 | 0 | still submitting |
| huge-lists | 6 / 12 | 16 / 167 | 10.3 | 0 | 6 admitted |
| finished-lists | 6 / 7 | 13 / 27 | 2.1 | 0 | still submitting |
| slow-plans | 6 / 6 | 8 / 11 | 1.5 | 0 | 100 admitted |
| abandoned-sorts | 6 / 6 | 9 / 127 | 13.7 | 0 | still submitting |
| full-spool | 7 / 7 | 10 / 35 | 3.7 | 0 | 40 admitted |
| abandoned-exports | 6 / 8 | 8 / 25 | 3.2 | 0 | 452 admitted, 1548 BUSY |
| regular-expression | 5 / 6 | 7 / 19 | 2.6 | 0 | 1 admitted |
| unread-sockets | 5 / 5 | 8 / 11 | 1.4 | 0 | 400 opened |
| idle-sockets | 6 / 5 | 14 / 54 | 3.8 | 0 | 5000 opened |
| partial-bodies | 5 / 8 | 9 / 30 | 3.2 | 0 | 300 opened |

Lists of 100,000 values cause collector pauses on every node. The first sort also builds the images of further dimension columns.
