# One table of plan fallbacks

## Problem

A query that failed because of its plan had six fallback plans, in four fixed sequences. A write had its own copy with two of them, tried
once. So `INSERT ... SELECT` failed with a division by zero where its `SELECT` worked. The sequences also forgot each other: after a
partitioned plan had lost a view, the next plan broadcast again.

## Options

| option | outcome |
| --- | --- |
| Add the missing cases to the write's copy | The next fallback would diverge again |
| More combined entries, like `INLINED_PARTITIONED` | Grows with the product of the cases |
| **A set of restrictions that only grows** | Chosen. Five restrictions give at most five further plans, in any order of the failures |

`PlanFallbacks` is an immutable value. The query's event loop and the write's thread each hold one, and skip a restriction that gives the same plan.

## What failed

- The shared table was not enough. `CREATE TABLE AS`, `UPDATE`, `DELETE` and `MERGE` called the binder with a constant instead of the planner's
  choice to inline. Only a test of all five statements showed it.
- A write's unit wrapped every error in a final one, and so hid that it had lost a view. It now keeps the cause.

## What remains

A write's unit still has two limits: twelve attempts in `UnitRetries`, around the `RetryBudget` of each plan. Giving the unit that budget's
table would cut its attempts after full disks from twelve to four, with no gain for users, until lost work is repeated in parts by one
mechanism for queries and writes. The repetitions after a write conflict are no reaction to a fault, and keep their own limit.
