# Planning one statement exhausted the heap

An independent stress test ended the coordinator with each of three statements: 150 calls of `repeat('x', 16000000)`, 400 substrings
of a 3 MB parameter, and 200 references to a `WITH` query with 100,000 `IN` values.

## Cause

The heap of a plan was checked only after planning, and by encoding the whole plan. The check was skipped if planning had allocated
little, which also holds for a cached plan of any size. The second planning of a query whose image is too large, and that of a
delete's predicate, had no check.

## Fix

`PlanningBudget` counts expression nodes, columns, folded strings, time formats and the text of `EXPLAIN` as they are created, and reserves them in
`query.heap_limit`. Every plan is measured by `SizeCounter`, which stores nothing. The second planning runs on the thread of long
statements, with the same limit.

The thread's allocated bytes were rejected as the measure, because most of them are garbage. Leaving large constants unfolded was
rejected because every task would then compute them.

## Cost

One traversal of each plan; not measured. The budget also counts intermediate results, so it may refuse a statement whose final
plan would fit.

`CoordinatorLimitsTest` shows the bug. The limits of the second planning and of predicates have no test of their own.
