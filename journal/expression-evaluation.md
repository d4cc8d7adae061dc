# Expression evaluation

All figures are nanoseconds per row: the best of repeated runs over cached batches of 4,096 rows, on one core of a shared
AMD EPYC machine, from throwaway loops. Runs under load were up to three times slower.

## Dense kernels instead of selection vectors

AND, OR, CASE and COALESCE must not raise errors for rows that an earlier argument has decided. Passing a selection vector
to every kernel would need a second version of each loop, and the indirect version does not vectorize. Instead,
`RowSubset` gathers the columns that the later argument reads, and every kernel runs over consecutive rows. Only
comparisons of a column with literals, the commonest filter, narrow a selection in place. The selection-vector design was
not built. A two-branch CASE costs 3.1 and an OR of two comparisons 4.0, against 0.7 for an addition.

## Selecting a range

A comparison with a literal, or two bounds on one column, becomes one unsigned range check. Five loops were timed:

| loop | 0.1% selected | 50% selected |
| --- | --- | --- |
| Branch-free test and store in one loop (the first version) | 1.8 to 2.1 | 1.45 |
| `count += test ? 1 : 0` | 0.80 | 3.20 |
| `if (test) rows[count++] = row` | 0.44 | 3.68 |
| Arithmetic on the result of `Long.compareUnsigned` | 1.15 | 4.44 |
| Flags in one loop, compaction in a second (chosen) | 0.47 to 0.64 | 0.47 |

The guess that one fused loop is fastest was wrong: it is three times slower than two loops. The three forms that leave
the comparison to the compiler depend on the selectivity, as a branch does.

## Exact arithmetic

A declared type such as DECIMAL(21,2) needs 128 bits, but its values almost never do. Each arithmetic kernel first ORs
the magnitudes of its operands. If that bound proves that a long cannot overflow, the batch runs unchecked, and nested
calls hand each other longs, so that only the outermost result is widened. Otherwise each row runs on 128 bits, and on
BigDecimal to divide or round. `a - b * c` with wide result types costs 2.4, and a decimal division 2.4.

## Strings

An expression over one dictionary-encoded column runs once for each code that occurs, and the results are kept for as
long as the dictionary stays the same. Entries that no row uses are never evaluated, so they cannot raise errors. The cost
is 1.7, whatever the expression.

On flat strings of 20 to 40 bytes, equality costs 2.9, a LIKE prefix 8, `substring` 11, `LIKE '%abc%'` 21 and `upper` 28.
The search tests eight positions at once in a long. Skipping the empty prefix and suffix of `'%abc%'` gave no measurable
gain and was removed; larger inlining limits gave none either. A search with the Vector API is untried.

`regexp_like` uses RE2/J, because a backtracking matcher lets one pattern hold an execution thread indefinitely.

## Rounding

Decimals round half away from zero. A cast from REAL or DOUBLE to an integer rounds half to even, as in PostgreSQL.
`round` of a DOUBLE rounds half away from zero, where PostgreSQL leaves ties to the platform.
