# A left join failed while a matching view had uncovered rows

**Found by** a review of public bug reports (model-run). The query was `INTERNAL_ERROR`.

**Cause.** `ViewMatch` joined the uncovered rows in the view's order, but with the query's conditions and only the query's tables. So a
condition could read a table that was joined later, or not at all.

**Fix.** The join has the view's own conditions, and each source that one of them reads.

**Cost.** One more join of the uncovered rows where the query omits such a source; not measured.

**Test.** `ViewEdgeCaseTest.uncoveredRowsAreJoinedWithEverySourceThatAConditionReads`.
