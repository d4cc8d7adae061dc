# A lambda revealed a view's hidden rows, and hid an expression from views and pruning

**Found by** independent testing of [shared operands](../shared-operands.md) (model-run), before any release had them.

**How it showed.**

- A reader of a view wrapped a time zone conversion, which failed for one salary, in eight `nullif`. The error proved that an excluded row had that salary.
- A materialized view that grouped by a simple `CASE` of 150 labels was never scanned, even when it was read by name.
- `(a, b, c) IN` a list of 1,000 rows pruned nothing, and took 9.3 s instead of 2.4 s.

**Cause.** The test for leakproof conditions took a lambda for a constant. A view's definition stays a tree, which equals no lambda. Repeated comparisons counted as copies.

**Fix.** The test reads the steps of a lambda. An expression that fits the limits is shared only if four reused parts nest in it. While views are matched, a lambda
is inlined again if one of them has an expression that is large enough to be shared.

Sharing only beyond the limit of 50,000 operations also fixed the last two, and was tried first. But a chain of eight steps then took over 8 s instead of 0.03 s.

**Cost.** A long simple `CASE` evaluates its operand for each label, as in the previous release.

**Tests.** `ViewAccessTest.aConditionThatCanFailSeesOnlyTheRowsOfTheView`, `ViewRewriteTest.keyWithManyCopiesOfItsOperandMatches` and
`expressionThatAQueryEvaluatesAsALambdaMatches`, and `LargeStatementTest.rowListWithRepeatedFieldsStaysVisibleToPruning`.
