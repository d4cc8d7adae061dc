# Constant group keys, and `count(DISTINCT t.*)`

**Found by** an independent test of the core, against PostgreSQL 15.

| symptom | cause | fix |
| --- | --- | --- |
| `count(DISTINCT s.*)` was always 1 | The star became the table's constant row marker, whatever the quantifier | With `DISTINCT`, the marker encodes all columns |
| With `'All' AS scope` as a key of `ROLLUP`, `coalesce(region, 'All')` was NULL in the total. `round(x, 0)` beside the key `0` kept its scale, and `date_trunc` beside the key `'month'` was refused | Equal literals are one node, and Calcite replaces every occurrence of a key | A literal that is a key gets an identity function of its own |
| A key of `GROUPING SETS` was NULL in its own set if the select list spelled it `int` for `integer`, or `1` for `(1)` | Keys were matched by spelling | Casts compare by the type's standard name, and parentheses around a number are ignored |

The first fix also ignored the parentheses of `ln(2)` and `DISTINCT ON (1) *`, so that ordinal became a constant and the query gave one row. An independent
test of the change found that.

**Cost.** None known; not measured.

**Test.** Three sections of `postgres/queries.sql`, in `PostgresDifferentialTest`.
