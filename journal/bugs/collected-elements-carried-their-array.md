# Collecting the elements of a long array took quadratic time

**Found by** independent testing of the change (model-run). `array_agg(e)` over `unnest` of 20,000 elements took over 20 s instead of
0.6 s. Over 300 operands of `UNION ALL` it was `MEMORY_LIMIT_EXCEEDED`. Series of equal length alternated, as in `{10,20,11,21}`, and
`(... ORDER BY id) t, unnest(a)` lost the order of `t`.

**Cause.** `NaturalOrder` identified the row of an element by the function's source, which is the whole array or only a count. Each
operand of a union had its own key columns, which were NULL in all others. A join removed the order of its left side first.

**Fix.** A row's keys are the columns that the function reads, with a prefix and a hash in place of a string. The operands of a union
share key columns. `Unnest` records the order that its input had, so only a consumer that collects the elements pays for it.

Numbering the input rows with a window would also separate rows of a table with equal arguments. It was not built, because a window
keeps `WHERE` from reaching the scan. The elements of such rows still alternate, in an order that SQL does not define.

**Tests.** `CollectedElementsPlanTest` and the orders in `postgres/arrays-and-json.sql`.
