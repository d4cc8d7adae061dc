# Row ids for UPDATE, DELETE and MERGE

## Problem

[Selecting rows by value](updates-without-row-ids.md) assumed that what a statement does to a row depends only on the columns that it names, and
that equal counts prove two evaluations equal. Independent tests refuted both:

- The statement was planned up to three times: for its privileges, for its filter with a catalog of one table, and for its new rows with a catalog
  without privileges or system rows. [The filter and the rows disagreed](bugs/row-changes-had-other-catalogs.md), with equal counts.
- `SET a = unnest(b)` [lost one row and duplicated another](bugs/set-function-in-update.md), again with equal counts.
- A lookup or `random()` is no function of the row, so [equal rows can differ](bugs/equal-rows-shared-a-decision.md).

## Options

| option | outcome |
| --- | --- |
| Forward more methods in the two internal catalogs | Not built. It leaves three bindings that must agree, and each new method of `Catalog` is the next bug |
| Number the copies of equal rows with a window, and remove that many of each value | Not built. It sorts the whole table before a selective join can drop a row |
| A split id as the row id | Not built. It belongs to a table version, while cached chunks belong to a file |
| The file's id and the row's index in it, computed by the scan | Built |
| Row ids for every statement | Not built. A `DELETE` by a filter drops whole files by their statistics, and covers the rows that arrive before its commit |

The earlier entry feared that scans, images, cached aggregates and pruning would all have to know such a column. That guess was wrong. Both columns are
functions of an immutable file, so every cache is already right. Reading them took three small changes, and pruning one, because it takes an unknown column for NULL.

`RowChangeBinder` binds the statement once, with its user's catalog. The target's columns are in the relation, but only a name is checked against the
grants, so no second binding without privileges is needed. Then:

- If the bound relation is the target's scan with a filter, that one deterministic expression selects both the removed and the updated rows.
- Otherwise one query stores each effect: the row id, two flags and the assigned values. `RowIdRewrite` reads only those effects, by relations that have no
  SQL text. It knows the files that lose rows, where the old design probed each file within the keys' bounds. A repeated row id is the error of `MERGE`.

An `UPDATE` stores only the assigned columns and joins them back, so that a selective join reads no other column of the files without a match.

A worker of cluster version 10 returns NULL for both columns. The statement then fails with `UNSUPPORTED` and has no effect. That needs a coordinator that was
upgraded before its workers, against the documented order. Run in that order, and after going back, the statements worked.

## Figures

2M rows of six columns without a layout; a coordinator and two workers on four cores of a shared, busy machine. Each figure is the median seconds of three runs in a
transaction. Each build ran twice, alternately.

| statement | rows | by value | by row id |
| --- | --- | --- | --- |
| `UPDATE ... WHERE id = 1`, by a filter in both | 1 | 0.52, 0.51 | 0.53, 0.50 |
| `UPDATE` of all rows, by a filter in both | 2,000,000 | 0.30, 0.38 | 0.39, 0.34 |
| `UPDATE ... FROM` in a table of 1,000 rows | 1 | 0.18, 0.20 | 0.22, 0.18 |
| `UPDATE ... FROM` | 200,000 | 1.22, 1.10 | 1.35, 1.21 |
| `UPDATE ... FROM` | 2,000,000 | 0.59, 0.63 | 1.52, 1.41 |
| `DELETE ... IN (subquery)` | 100 | 0.72, 0.76 | 0.63, 0.59 |
| `DELETE ... IN (subquery)` | 1,000,000 | 0.43, 0.55 | 0.81, 0.91 |
| `MERGE` with both clauses | 1,000 | 0.87, 0.84 | 0.73, 0.75 |
| `MERGE` of matched rows | 800 | 0.74, 0.52 | 0.82, 0.73 |

The price is one stored effect for each row instead of each distinct key: up to 2.6 times the time where millions of rows share a thousand keys.
