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
