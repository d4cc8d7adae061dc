# The planner: what Calcite does, and what it does not

## Problem

The SQL must follow PostgreSQL, and Calcite's defaults give wrong answers there: `::` binds too loosely, `sum` and `avg`
of integers stay integers, literals are padded `CHAR`s, and decimals stop at 19 digits. Fixing each of them inside
Calcite's type system, coercion and simplifier leaves no way to know that the list is complete.

## Choice

Calcite parses, validates and builds the relational tree, but every column has the type `ANY` and every operator and
literal is an opaque function. It therefore resolves names, stars, scopes and grouping, and cannot coerce, fold or
simplify anything. The binder assigns types, and folds constants with the engine's own evaluator, so a folded value
cannot differ from an executed one. Optimization runs on a logical tree with column ids, in which a computed column
extends its input instead of replacing it. Moving a node then needs no renumbering, and column pruning falls out of
building fragments top down.

Before parsing, tokens are rewritten: names are quoted (Calcite reserves `date`, `value`, `year`), and a cast becomes a
subscript, the one postfix operator with the precedence of `::`. Each token gets its own line, so Calcite's line numbers
map errors back to the original text.

Calcite's decorrelator is not used, and was not measured. It needs to recognize equalities, which are opaque here, and
the engine needs mark joins and existence tests that keep a lookup table's key. A subquery becomes a call whose operands
are the outer values that it reads. The binder pulls correlated predicates up into the join, and otherwise evaluates the
subquery for the distinct outer values.

## What failed

- An opaque call with a `SELECT` operand: the converter also joined that `SELECT` to the input, which multiplied rows.
  Giving the call the kind `EXISTS` stops it.
- Calcite's `USING`: the merged column was ambiguous in `WHERE` and `ORDER BY`, and `NATURAL JOIN` failed an assertion
  with type coercion off. Both are now rewritten to `ON` before validation.
- Calcite does not check that an outer column in a subquery is grouped, and converted it to the wrong field. It also
  demands that an outer column be grouped inside an aggregating subquery. Both are handled explicitly.
- Finding a string literal's token by its position: `CAST('12' AS int)` read the token `cast`, because a parenthesized
  expression takes the position of the parenthesis. The differential test found it. The literal now holds its line number.
- Folding `ON key = ... AND x > NULL` to FALSE removed the key of a lookup join, which was then refused. A generated
  query found it. Such a join now has an empty side.
- Letting any result of a large table probe in an outer join: the side that probes is evaluated twice, so a correlated
  count scanned the fact table twice. It now probes only if it is twice as large as the other side.

Of the generated queries that were compared with DuckDB during this work, one result differed (a sum of -82 against -594).
DuckDB gave Zaffre's answer with its optimizer disabled.

## Planning time

D1 to D4 against a fake catalog, one thread, with the flight recorder on and no hit in the cache of plans by SQL text.
The machine was shared and heavily loaded (load average 20 in the first row, over 50 in the second), so the figures
are rough and the two rows were not timed alternately.

| design | median of the last two rounds of 4,000 queries | share of Calcite and the token rewrite |
| --- | --- | --- |
| Calcite for every query | 0.98 and 0.81 ms | 63% |
| Calcite's tree reused across literals | 0.08 and 0.14 ms | 8% |

Because literals are opaque, the tree does not depend on their values. They become placeholders, and the rewritten text
is the key of a cache of 256 trees. Equal literals share a placeholder, so `GROUP BY` matching still sees them as equal.
Typing and optimization run for every query, with its own values and estimates.

The first query takes 1.6 to 2.5 s, for class loading. Without the tree cache, queries still took 4 to 6 ms each after
1,000 of them, so a warm-up that runs Calcite until it is compiled costs over 10 s of a core.

## Not built

- Shared evaluation of a `WITH` query that is used twice. Its references are made repeatable instead; see
  [query-shapes.md](query-shapes.md), which also has the results of TPC-H.

## Rewrites and their thresholds at `a0f03ee6`

- The largest table probes. Selective joins come first and lookups last.
- A build side that is a table uses the table's shared image, with its filter applied to the image's rows. Any other build side
  gets a private image.
- A join is hash-partitioned instead if its private image would be large and the other side has at most twice as many rows for
  each worker, up to 64 times; only twice in all if the build side has a filter without statistics. If its rows are streamed to
  the client, the image must be 50 times as large, because such a result starts later.
- A join is also partitioned if its image is estimated to exceed `broadcast.max_size`. If an image proves too large, or the query
  exceeds its memory before a row is delivered, it runs again with every large join partitioned. Joins without an equality are
  always broadcast.
- A partition whose build side exceeds an eighth of `worker.memory_limit` is split on disk. All rows of one key meet in one task.
- The minimum and maximum of a subquery's result skip the splits of the table that it is compared with, as in
  `sale_date > (SELECT max(sale_date) - 7 FROM sales)`. So do the keys of a small filtered dimension, such as a calendar.
- Grouping sets and computed group keys are applied to finer groups instead of rows, where those are few.
- `DISTINCT` aggregates with many values each scan their input, if that has only simple filters and shared images.
- If a key is [unique](../docs/architecture.md#planning), columns that a query only carries are fetched after its aggregation or
  its `LIMIT` of up to 10,000 rows. Left-joined lookups move after such a limit too.
- An aggregation above a lookup join first groups by the lookup key, if that [costs less](../docs/architecture.md#planning).
- An input that is aggregated or gets a private image is first reduced to the keys of a filtered table on the other side of its
  join, if that is estimated to keep at most a quarter of them. If only the other side's joins with dimensions are that selective,
  they are evaluated once more to get the keys.
- Up to 10 rows of a table fetch their matches by a scan, if the shared image would exceed 1GB.
- A filter on long strings of a large dimension runs as a scan of its own when many rows probe, and gives a private image of the
  keys that pass.
- `IN` and `[NOT] EXISTS` of a larger table mark the rows of the dimension's shared image, on up to 16 workers.
- A scan below `ORDER BY ... LIMIT` of up to 10,000 rows reads the most promising splits first, and skips the splits and rows that
  cannot enter the result, if the first key is an integer, a date, a timestamp or a decimal of up to 18 digits.
- Windows and aggregations reuse the partitioning of their input, and windows its order.
- A window that only aggregates whole partitions of 1,000 estimated rows or more becomes a join with their totals.
- A bound of up to 1,000 on a rank, as in `DISTINCT ON`, drops rows before they are exchanged and sorted (`RankFilter`), if each
  worker is estimated to have 8 rows for each one within the bound.
- Up to 50,000 estimated groups are merged in one task; more are partitioned by hash.

Percentiles sort only the distinct values if those are few, unless the query also has `DISTINCT` or other ordered aggregates.
