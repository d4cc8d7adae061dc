# Cliffs of ad hoc queries

## Problem

Fifty variants of the retail queries on 30M sales, compared by warm CPU time with DuckDB 1.5.1 on in-memory tables, showed spellings that
took up to 13 times DuckDB's time although a similar query was fast.

## Changes

Each row is one change, and the case that it affects. Times are medians of five runs with new literals, in CPU milliseconds of all nodes, on six cores
of a shared machine whose load moved single figures by up to 40%.

| change | case | before | after | DuckDB |
| --- | --- | --- | --- | --- |
| `a = b OR (a IS NULL AND b IS NULL)` is a null-safe join key, not a nested loop | Tableau's top-N join | 763 | 54 | 57 |
| `EnumeratedFilters` evaluates a function for each value of a clustered column, and keeps ranges | `year * 100 + month = N` | 327 | 39 | 202 |
| `Shift` transfers bounds across `b.day = a.day - 364`, and across months as 28 to 31 days | Period over period | 596 | 91 | 847 |
| A computed string's dictionary is sized by its input's, not limited to 1,024 values | `GROUP BY coalesce(brand, ...)` | 395 | 167 | 1,317 |
| Comparisons of two columns of equal scale skip the scaling, and vectorize | A validity range in a join | 731 | 734, 801 | 765 |
| `IN` tests a bit filter before its hash table | 200 integers | 72 | 67, 71 | 67 |

The last two are within the noise as whole queries. In profiles, the comparison fell from 19% to 10% of a worker's samples, and the search of `IN`
from 35% to 4%.

For the expression filter, rules for monotonic functions were the alternative. They would not cover `year * 100 + month`, which is monotonic although
`month` is not, nor `to_char` or a quarter of every year. Enumeration covers any deterministic function of at most 8,192 values or days. A column's
bounds are only estimates, so values outside them keep the original condition, which statistics then exclude.

## Wrong guess

`date_trunc` of a `DATE` differs from DuckDB's by being a `TIMESTAMPTZ`. Making it a `TIMESTAMP` was tried, and 20 comparisons with PostgreSQL failed,
because `AT TIME ZONE` then converts in the other direction. It was reverted.

## Remaining

| case | ratio to DuckDB | profile | likely fix |
| --- | --- | --- | --- |
| `count(DISTINCT)` and groups by SKU | 1.2 to 1.4 | Cache misses and growth of each task's partial table, which removes a quarter to two thirds of the rows | One table for each worker, partitioned among its tasks |
| Equality with a UUID string | 1.4 | Reading every string | A Bloom filter for each split |
| Joins on a string, two columns or a validity range | 0.4 to 1.0 | Hashing, then gathering and comparing the keys | A join index for any many-to-one key |

## Variants that had not been seen
Another 45 variants ran against DuckDB, and the engine was then tuned to them. They ran on four cores of a busy host. Each figure is one median of five runs, in CPU ms, with the answer checked.
DuckDB ran once, earlier, and unchanged cases moved by about 20% between passes, the smallest by more.

| change | case | before | after | DuckDB |
| --- | --- | --- | --- | --- |
| Bounds cross inequalities, and few groups are aggregated below a costly join | A rolling week over a calendar | 34,603 | 28 | 773 |
| The second alone | The current version of a dimension | 768 | 137 | 391 |
| A private image for a selective filter of a table with repeated keys | `NOT EXISTS` in a week; retention | 15,067; 2,919 | 126; 514 | 165; 469 |
| Integer division for `floor(x / n)` | A histogram | 1,876 | 171 | 319 |
| Stored matches | A validity range | 1,004 | 204 | 1,103 |
| Join indexes of hashed keys | A SKU; two columns | Not run | 68; 66 | 1,089; 466 |
| Fingerprints | One UUID | Not run | 44 | 395 |
| Doubles compared by their difference | A count with a filter | 449 | 345 | 294 |

Ordering doubles by their bits without branches gained nothing. Flushing a partial table whose hit rate stays constant cut its memory from 33 to 3 MB for
clustered receipts, with no clear gain for the query; it also stopped growth for busy keys among rare ones, and was reverted.
Still above DuckDB: `regexp_replace` (5.9), a median (2.6), UUID lookups (2.6), a point lookup of milliseconds (1.4 to 2.6), `OR` of two searches (2.3), a self-join on
strings (2.2), and aggregations with millions of groups (1.1 to 1.8).

## Two more sets of variants

The engine was tuned to a set of 35 new variants, and then ran 24 that it had not seen. All ran over HTTP with Arrow pages, on three cores of a busy 2.1 GHz Xeon, with
three workers. A figure is the CPU ms of all nodes, as the median of five queries with new literals. Every answer was compared with DuckDB's. Two differ in both builds, in queries
where Zaffre follows PostgreSQL: `date_trunc` of a date has a zone, and `round` of a double takes a tie to the even integer. Unchanged cases moved by up to 30% between runs.

| set | geometric mean of the ratio, before | after | above 1, before | after |
| --- | --- | --- | --- | --- |
| The first 46, without those for six workers | 0.25 | 0.22 | 8 | 6 |
| The 35 | 0.76 | 0.59 | 13 | 10 |
| The 24 unseen ones | Not run | 0.56 | Not run | 6 |

| change | case | before | after | DuckDB |
| --- | --- | --- | --- | --- |
| [Partitions and packed strings](partitioned-aggregation.md) | Distinct customers by region | 740 to 1,128 | 495 to 795 | 561 to 630 |
| A backtracker with a bit for each state and index, for strings of up to 255 characters; a replacement matches once | Groups by `regexp_replace` | 2,228 | 754 | 304 |
| `string_agg(DISTINCT)` groups its input first | Channels of each store | 200 | 14 | 40 |
| A scan tests each part of an `OR` on the encoded chunk, and unites the masks | A category or a region | 159 | 27 | 920 |
| The same, with fingerprints for each part | A UUID or a receipt | 1,387 | 793 | 838 |
| A join computes a `NUMERIC` operand once for each row of a small image | Sales above their store's mean | 663 | 187 | 343 |
| A batch within one day or hour has one `extract` | Groups by year and month | 138 | 99, 75 | 124 |
| Times are formatted without `java.time` | Groups by a prefix of a timestamp's text | 2,688 | 1,054 | 760 |
| Plain numbers are parsed without a regular expression | A cast of a SKU's digits | 710 | 159 to 180 | 337 |
| `CASE` returns a branch that takes all rows; `floor` and casts to double have their own loops | A median; `corr` | 1,240; 913 | 1,032; 837 | 161; 468 |
| A rarely taken branch selects the candidates of `IN` | 200 integers | 69 | 63 to 68 | 76 |
| An ungrouped `max` reduces the batch first | Four totals | 42 to 60 | 43 | 58 |

The last three rows are within the noise as whole queries. In profiles, the ungrouped `max` fell from 38% of the samples to 9%. Evaluating a cheap `AND` or `OR` for all rows was not
measured by itself. The JIT compiler's reduction of `Math.max` was no faster than the accumulator's loop; two rarely taken branches are.

| still above DuckDB | ratio | cause | likely fix |
| --- | --- | --- | --- |
| `max_by` beside another aggregate | 11 | Every row is exchanged and sorted | An accumulator for a pair of values |
| A median of mostly distinct values | 6 to 10 | The exchange (105 ms), the sort (348), the window (278) and its conditions | A selection operator. Both need a new protocol version |
| `regexp_replace` | 2.1 | 500 ns a row, a third of it in the backtracker | A deterministic automaton on UTF-8 |
| A self-join on strings | 2.2 | The exchange, and interning the keys of each partition | |
| `corr` and `stddev` | 1.9 | Three sets of exact power sums, with extremes | One accumulator for all |
| Millions of groups | 1.0 to 1.4 | Two aggregations and an exchange | See the entry above |
| Lookups by an integer and by a UUID | 1.1 and 2.0 | The caches are still filling; later runs took 0.2 and 0.7 | |
| One sale; a week by a calendar table | 1.3; 1.5 | The fixed cost of one and two plans in a young JVM; later runs took 0.9 and 0.8 | |
