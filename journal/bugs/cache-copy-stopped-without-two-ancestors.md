# A cache copy stopped when the root and its first child were lost

**Found by** a review of [relaxed tests](../relaxed-checks.md) (model-run). `CacheCopyTest` had stopped losing both together.

**Symptom.** The remaining workers copied no rows from each other's subtrees, and requested each missing key instead. No answer was wrong.

**Cause.** The root of the copies had one substitute, its first child.

**Fix.** The first 16 workers of the tree take its place in turn. A worker follows only earlier ones, so there is no cycle.

**Cost.** None while an ancestor is alive. Otherwise each lost substitute is tried once in 5 s.

**Test.** `CacheCopyTest.rowsPassAroundLostAncestors`, whose three new cases time out without the fix.
