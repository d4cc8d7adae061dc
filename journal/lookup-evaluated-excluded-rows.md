# Lookup queries failed on rows and columns that they exclude

An independent test of lookups got "Division by zero" from queries whose outer filter excluded the zero.

**Cause.** The search for a matching key of `IN`, and the snapshot of a repeated `WITH` query, evaluated expressions without the enclosing filters.

**Fix.** The search is skipped if it has a variable divisor or a cast from text, which leaves the existence probe. The final projection
of a `WITH` query stays above its snapshot if it can fail. Expressions below its sort or aggregation are still evaluated for all rows.

**Cost.** Without the search, comparing NULL with a filtered lookup table is `UNSUPPORTED`. Speed was not measured.

**Test.** `RepeatedLookupTest.excludedRowsAndColumnsAreNotEvaluated`.
