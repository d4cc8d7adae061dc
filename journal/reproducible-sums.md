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
