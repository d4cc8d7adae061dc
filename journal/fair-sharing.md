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
