# UPDATE and DELETE without row ids

[Row ids](row-ids.md) have replaced this design.

## Problem

`table delete` rewrote files by a predicate on the row alone. SQL also has subqueries, `FROM` and `USING`, and a scan has no row identity.

## Options

| option | outcome |
| --- | --- |
| A pseudo-column with the file and the position | Not built. Scans, images, cached aggregates and pruning would all have to know it; pruning takes an unknown column for NULL |
| One query that rewrites the whole table | Not built. One changed row would rewrite every file and every view |
| Run the condition for each file | Not built. A subquery with `LIMIT`, `random()` or a lookup would give other rows each time |
| Select by value | Built |

What a statement does to a row depends only on the columns that it names. So one query stores the distinct values of those columns for the matching rows, with the
new values of an UPDATE. The subqueries run once. Each file within the bounds of those keys is then joined with them, NULL matching NULL, and is kept, dropped or
rewritten. `DISTINCT ON` makes a row with several partners in `FROM` change once, and the join back restores duplicates.

An UPDATE is that delete and an insert of the new rows, so a changed partition or bucket needs no special case. The statement fails unless both have
the same row count. A condition on the row alone skips the stored keys, and uses the rewrite of `table delete`.

The first version compared the keys with `=`. That made 0 and -0 one key, and 1 day and 24 hours, so `SET f = f FROM ...` turned a 0 into -0, and a
condition on an interval's text deleted both. The key of a floating-point number or an interval is now its text.

MERGE stores the effect of each pair of a left join, so its source runs once too. It changes a row twice exactly if it removes fewer rows than it has matches.

The price: with `random()` the key is the whole row, so exact duplicates share their fate; and a key column with wide bounds is read in every file.

## Figures

2M sales in a table without a layout; a coordinator and two workers on three cores of a busy machine; four runs each.

| statement | rows | seconds |
| --- | --- | --- |
| `CREATE TABLE AS` of all rows, and `DROP` | 2,000,000 | 0.44 to 0.55 |
| `UPDATE ... WHERE sale_id = 1` | 1 | 0.44, then 0.06 to 0.08, because the row is then in a file of its own |
| `UPDATE` of all rows | 2,000,000 | 0.38 to 0.41 |
| `UPDATE ... FROM store` | 219,655 | 1.53, then 0.40 to 0.52 |
| `DELETE ... WHERE customer_id IN (subquery)` | about 100 | 0.66 to 0.84 |
