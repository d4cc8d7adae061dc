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
