# Code review

Two reviews, each by a model that had not written the code. The first read dispatch, scheduling, exchanges and the worker. The
[second](#planner-kernels-and-storage) read the planner, the kernels, storage and the spool. Figures are from a heavily shared machine.

## Dispatch, scheduling and exchanges

| finding | how it was found | fix |
| --- | --- | --- |
| The Redis cluster client deadlocked: its batch dispatch waits for a node's connection, on the event loop that opens it | The suite hung in both of two runs on 2 cores, and passed on 16 | The dispatch runs on a virtual thread. A test that hangs now fails after 15 minutes |
| A new or idle connection between workers was closed after 2 s, which marked a healthy worker as cut off. Among hundreds of machines, a first packet can take that long | Reading | 6 s for such connections |
| Each silent worker made every attempt compute a layout ten times a second, so mass suspicion would load the coordinator most when it is behind | Reading; no test | One check for each attempt in 250 ms |
| A periodic task that threw once ended for good, without a log line | Reading | `Timers.scheduleRepeatedly` |
| A build could use a view that lacked its builder, and that error was final for the waiting query too | Reading; no test | Builds take a current view, and the query retries |
| `WorkerScan` kept image references if its constructor threw | Reading; no test | It closes them |
| The first failure after the workers' return counted as part of their absence, and was final | The promise audit | A rejoin ends the outage |
| A stopping coordinator ended Flight SQL streams as `CANCELLED` | The promise audit | `UNAVAILABLE` |
| A starting coordinator deadlocked: virtual threads that were loading classes held both carriers, and the next owner of their lock needed one | The promise audit; no test | 256 carriers. The deadlock now needs all of them in class loading at once, so it is unlikely, not impossible |

No way to a wrong answer was found. These arguments are not obvious from the code:

- A split is read once, because its holders apply `WorkerStates.chooseHolder` to the same immutable placement and states.
- Rows of the grid may have different numbers of relay tasks. A key still reaches one column, because `Partitioner.byHash` cuts
  the hash into ranges; a modulus would break that.
- A start that arrives after its release runs against closed exchanges, until the worker's periodic check removes it.
- A start goes only to workers with tasks, so no worker rejects an attempt in which it has no part.

Known and unchanged: when a relay misses the 1 s limit of a release, the direct releases that follow find no attempt on the
workers that it has reached, and are answered at once. `worker_cpu_ms` and `released_after_ms` of that query are then too low.

## Planner, kernels and storage

The second review read all of `sql`, `plan`, `execution/{expression,aggregate,sort,spill}`, `columnar`, `storage` and `spool`. It
then read the changes to the engine that were made meanwhile, such as batched messages, packed frames and partitioned joins, and
found no race in them. It did not read `cli`, `bench` or the clients. Each finding below was reproduced on a local cluster.

| finding | fix |
| --- | --- |
| A writer and one worker with empty disks founded a catalog that replaced the real one, and the returning workers deleted every table | A [cluster id](storage.md) |
| `cluster start` deleted a stored table whose source was gone | It keeps the table |
| A subquery was joined to a second evaluation of its outer rows. A sum of DOUBLE values differs between evaluations, so 1,466 of 3,001 rows were wrong | `Repeatability` finds such inputs |
| A comma bound tighter than `RIGHT`, `FULL`, `NATURAL` and `USING` joins | The join moves below the comma |
| An aggregate of outer columns alone was computed in the subquery | `UNSUPPORTED` |
| Repeated sets of `ROLLUP` and `CUBE` were dropped | `GroupingSets` |
| `x ISNULL` and `x NOTNULL` were read as aliases | They are operators |
| `TIMESTAMP(p)` did not round, `log(10, 1000)` was not 3, and `INTERVAL '1.1 year'` differed from PostgreSQL | As in PostgreSQL |
| `ILIKE` with a letter as its `ESCAPE` matched wrongly | `UNSUPPORTED` |
| `('1' \|\| '2') * 2` lost its parentheses and returned `'14'` | `INVALID_SQL` |
| An exact variance overflowed at 16 million values of 12 digits | Deviations are summed around the rounded mean |
| Before its release, a partitioned join turned some values of a nullable dictionary column into `''` | Only flat strings are cleared at NULL rows |
| Before its release, `regexp_replace` split surrogate pairs in its replacement | It copies whole runs |

Reading found all but the partitioned join's defect. That was the only wrong answer among 3,385 random queries that were compared
with DuckDB, on tables of up to 700,000 rows, with spilling, trees and forced partitioning; DuckDB did not finish 53 of them in
4 s. The differential tests had missed it because they partition joins only with batches of 3 and 16 rows, and such small frames
have no dictionary. A new encoding needs a test with full batches.

Known and unchanged:

- Two identical sums of DOUBLE values that a query spells out separately can differ in their last digits.
- A correlated subquery evaluates its outer rows twice, so a lookup table that changes in between can cost a row its match.
- `ORDER BY` a name that two output columns have takes the first, where PostgreSQL reports an error.
- `a JOIN b JOIN c ON … ON …` and a `USING` column inside a subquery are refused.
- Several sets are an `EnumSet.range` of `ScalarFunction`, so the position of a new constant matters.
- `Relations` has several jobs, and `Scalars.test`, `Scalars.choose` and `JoinOrderer.apply` have vague names.

## Structure

`PlanExecution` lost two of its jobs, to `QuerySize` and `PlanImages`, and the HTTP server has its own package. Combining
futures, periodic tasks, delegating sinks and truncating text are each written once. Two apparent duplicates stay:

- `PlannerWarmUp` is the only warm-up of a node whose `node.warm_up` is 0 ([cold start](cold-start.md)).
- `SilenceTimer` belongs to one connection for its whole life. `PeerMonitor` follows connections only while attempts use them,
  which changes with every query, so it has one timer for all.

## Time of the test suite

The optimizing compiler was the largest consumer of CPU in the tests' JVM. On 2 cores, up to the same test, that JVM used 503
CPU-seconds, 169 of them in C2. With the [JIT limits of the nodes](jit.md) and the parallel collector it used 360, and 77. Tests
now run with all options of a node, G1 included.

| part, on 2 cores that other work used too; one run each, with compilation but without the static checks | time |
| --- | --- |
| Unit tests | 6 min 41 s |
| Integration tests | 11 min 12 s |
| Integration tests in two forks | 10 min 10 s |

Two forks gain little, because starting node processes keeps both cores busy, and they would let clusters compete for ports. So
the classes run one at a time. `ClusterCommandIT`, `ClusterChangeIT`, `JoinTrafficIT` and `FaultsCommandIT` take 84 to 97 s each.
