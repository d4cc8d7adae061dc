# Answering queries from materialized views

## Problem

A dashboard of the full-size workload scans 10 billion rows, and no kernel closes that gap. Views must serve unchanged queries in any
spelling, must never be stale, and must cost little planning time, which is a third of a coordinator's CPU for a dashboard.

## The stored definition

| option | outcome |
| --- | --- |
| SQL text, bound at each use | Not built. It adds a parse and a bind for each view and query, and a change to the binder would change what stored states mean |
| The bound expressions, as JSON | Chosen. The names of `ScalarFunction` become a stored format; `ViewDefinitionTest` has a fixture |

The text is kept too, for `pg_matviews` and for binding again when a column's type changes.

A definition depends on the session's zone exactly if binding it in two zones gives two results, because the binder inserts the zone as a
literal. That needs no list of functions. **Wrong guess:** this refused `date_trunc('month', date_column)`, the commonest monthly view, because
its result is a `TIMESTAMPTZ`. Now the zone-free part of such a key is stored, and the reader's zone is applied above it.

## Matching

An aggregation's input is flattened into joins, conjuncts and assignments. The view's sources are mapped to its scans, and its conjuncts must be
implied. All else must be an expression of the keys. The other joins stay above the view's rows, which carry their row counts, so duplicate, NULL
and unmatched keys need no special case. Only two steps rely on a unique key: fetching a dimension's column again, and omitting a left join.

Grouping sets, set operations, the NULL-extended side of an outer join, and `IN` are first turned into an aggregation that this rule can match. Reading a view by
name expands its definition, so it has no second path.

The simplifier rewrites `date_trunc('month', d) >= x` to a bound on `d` before matching starts. Instead of a second set of calendar rules,
`TimeKeys` builds the candidate bound on the key, lets the simplifier rewrite it, and accepts it if the two are equivalent.

## Uncovered rows

| option | outcome |
| --- | --- |
| The whole query twice, over the view and over the uncovered rows, then a merge | Not built. It evaluates subqueries and lookups twice, so `LIMIT`, `random()` or a changing profile could differ between the halves |
| Aggregate the uncovered rows into states, then unite | Only for encoded sums (`NUMERIC`, variances). It adds an exchange to a dashboard |
| Each uncovered row is a group of one row | Chosen. Both branches run the same later steps in their scan tasks |

The uncovered branch evaluates a state's argument before the later joins, so it could fail for a row that the query would have dropped. Such an
error travels in a column (`CATCH_ERROR`) and is raised above the joins. This case is not rare: a failing row is what keeps its files uncovered.

## Counts for averages

`avg(amount)` needs `count(amount)`, which few definitions list. Each sum gets it, stored as the number of NULL arguments. That is usually a
constant 0, which a segment stores in no bits.

## The width of sums

A decimal sum is a `DECIMAL(38)`. The packed aggregation accepts it, but more slowly. A1's shape on 10.5M rows of a view, two workers on a busy
host, the least of 40 alternating runs, in ns for each row:

| state | scan and join | aggregation | total |
| --- | --- | --- | --- |
| `DECIMAL(38,2)` | 3.9 | 4.6 | 8.5 |
| `DECIMAL(18,2)` | 3.0 | 3.0 | 5.9 |

| option | outcome |
| --- | --- |
| SIMD kernels that widen and narrow | In a microbenchmark, widening fell from 0.74 to 0.43 ns, and packing from 2.0 to 1.3 ns against 0.27 for longs. That removes 1 of the 2.6 ns, so it was dropped |
| Only `DECIMAL(18)` | A sum that the base query can compute would leave its partition uncovered |
| The scan narrows a column whose bounds fit | Changes the chunk cache and every encoding for one user |
| `DECIMAL(18)` and an overflow column that is otherwise NULL | Chosen. A plan reads the overflow only if one of the view's files has a value in it |

## Cost

**Wrong guess:** the first weights were 1 for a scanned row, 2 for grouping and 3 for a join. A2 then read the fact table on 30M sales, because
its view was not yet ordered by date, and all 22M of its rows counted. A filtered-out row costs a tenth of a grouped one; the weights are now
those of `CostModel`. The fact table must be estimated at half a view's cost to win.

**Found only on a cluster:** a view smaller than its dimension became the build side, so the query scanned the dimension. And
`SELECT sum(revenue) FROM view` merged and shuffled a million groups only to add them up (`RedundantMerges`).

Planning without a cache hit, with the four views of the workload and a catalog that does no pruning, in microseconds of CPU on a busy host
(two rounds of 700 plans):

| query | no views | views | views and uncovered rows |
| --- | --- | --- | --- |
| D1 | 313, 446 | 366, 549 | 514, 560 |
| D2 | 229, 278 | 421, 514 | 576, 642 |
| D3, which no view serves | 143, 149 | 224, 345 | 218, 421 |
| D4, which has no aggregation | 187, 263 | 208, 323 | 199, 252 |

## Floating-point sums

A statement that compares floating-point sums computes them exactly (`ReproducibleSums`), and a view stores rounded ones. Exact states would
make every floating-point sum a variable-length value. At first such statements read the fact table, which includes every share of a total
and every `ROLLUP`. Now they add the view's rounded sums exactly, if that view is the only source of the table's rows in the whole plan. Equal
sets of rows then still give equal sums, so `total = (SELECT max(total) ...)` finds its row.

## The differential test

Six faults were put into the rewriter, one at a time, to see whether `ViewDifferentialTest` notices. Each was found by at least two of four seeds.

| fault | seeds of 4 that fail |
| --- | --- |
| A dimension is joined again although its key repeats | 2 |
| A left join of the view serves an inner join | 4 |
| A left join that the query lacks is ignored although its key repeats | 4 |
| A bound within a month is applied to the month | 3 |
| An unmatched row of an outer join does not count | 2 |
| A strict bound is taken as inclusive | 2 |
