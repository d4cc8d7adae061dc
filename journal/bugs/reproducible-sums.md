# Two equal DOUBLE sums in one query differed

It was a known issue without a reproduction. It reproduced in three forms: two subqueries that sum the same values in another order, two
references to a `WITH` query with the `variance` of values near 10^12, and a group's `avg` beside that of a window over the same rows.

**Cause.** Floating-point addition depends on the order of the rows. Only the copies of a `WITH` query or of an outer query used 106
bits, which makes a difference rare but not impossible, and a variance amplifies the last of those bits.

**Fix.** If several branches of a plan have floating-point sums, `ReproducibleSums` replaces those of its aggregations with
`BinnedSum`. That adds integers in bins at fixed exponents, so its state is a function of the multiset of values. Windows of such a
query add with 106 bits; the copies of one window also have one order. An exact accumulator for the whole range would need over 260
bytes for each group.

**Cost.** Such a sum takes 72 bytes for each group instead of 9. Two queries that each sum 4M rows twice took about twice as long: 0.28 s for
0.15 s, and with 100,000 groups 1.7 s for 0.74 s (one cluster of each build, on three shared cores). A query with one branch keeps the plain sum,
so its last digits may still differ between executions. Plans have new functions, which need upgraded workers.

**Tests.** `BinnedSumTest`, and the comparisons of sums in `ExpectedValueTest.statementReturnsTrue`.

## The binned sum lost values

**Found** by a test of that fix. `BinnedSum` keeps only 120 bits below the largest value, so `(1e60, -1e60, 1)` gave 0, where the plain sum
and a window gave 1. A comparison of seven forms of each aggregate on a cluster showed more: a window's variance was not replaced, a sum
beside a `DISTINCT` aggregate rounded its partial sums, and sums in one branch were left alone, as for an aggregation above a window.

**Fix.** `ExactDoubleSum` does not round. The estimate of 260 bytes for each group was wrong for ordinary data: a state holds 384 bits
around its first value in the same 64 bytes, and allocates the whole range only for a value outside them. Windows use it too, and subtract
the rows that leave a frame. It also replaces the sums of several window frames, of grouping sets, and of `sum(DISTINCT x)` beside `sum(x)`.
Two groups of one plain `GROUP BY` still add in the order of their rows, as in PostgreSQL. `BinnedSum` is gone.

**Cost.** With 1M rows on two workers and three shared cores, two grouped sums took 0.45 s instead of 0.75 s. A running sum beside a total
took 0.85 s instead of 0.3 s, because each row's sum is rounded on its own. Plans have new functions, which need upgraded workers.

**Tests.** `ExactDoubleSumTest`, and `ExpectedValueTest.sumsOfTheSameValuesAreEqual`.
