# Evaluating a reused expression once

## Problem

The optimizer works on expression trees, and moves a filter or a join past a subquery by copying the expression of each column that it reads. A chain of `WITH` queries, each of which uses the
previous one's column three times, has 3^n operations, so ten ordinary steps passed the limit of 50,000 and were refused. Nested `nullif`, `BETWEEN`, `IN` and simple `CASE` copy their operand in the same way.

## Options

| option | why not, or result |
| --- | --- |
| Stop inlining at a large projection | Needs no new operation, but the projection then runs for rows that the filter would have excluded, and for branches that no row takes. A division that works in five steps would fail in ten. It does nothing for nested operators. Not built |
| Share objects, and make every traversal remember what it has visited | Equality, hashing, the plan's encoding and dozens of rewrites all walk trees, and the next one written would be exponential again. Not built |
| `LET` with variables that rewrites can see | A view match or a pushed conjunct could take a variable out of its scope. Two columns that both read both predecessors are still exponential. Not built |
| A closed list of steps, evaluated on demand | Chosen |

## Decision

`SharedOperands` runs where the size of an expression was already checked. If the tree has over 256 calls plus three times its distinct ones, and its copies [nest four deep](bugs/lambdas-hid-expressions.md) or exceed the limit, it becomes `APPLY(columns, lambda)`, and lambdas
inside it are merged. Conjunctions and comparisons stay outside, so join keys and pruning remain. Smaller expressions are unchanged, which includes the whole workload.

`ApplyEvaluator` evaluates a step for a row when that row first reaches a use of it. So results and errors are those of the copied tree, and no analysis has to prove that early evaluation is safe.
With the threshold lowered until every expression of three calls became a lambda, `DifferentialTest` passed.

Three other costs grew faster than the text:

- A broadcast join that preserves its build side evaluates its left side twice, so 15 `FULL` or `RIGHT` joins needed over 1,000 fragments. After three such joins, the next is partitioned, or stores its left side if it has no key.
- Each projection of a chain rewrote the conjuncts of all later filters. They now pass the whole chain at once: 120 filtered steps took 3.1 s and take 0.2 s.
- The search for a join order collected each condition's columns for each pair of tables: 120 chained subqueries took 7.6 s and take 0.8 s.

## Measurements

CPU milliseconds of planning, from one run on a busy machine, for 30, 60 and 120 steps. All of these were refused before.

| shape | 30 | 60 | 120 |
| --- | --- | --- | --- |
| A `CASE` with three uses in each step, then a join and a grouping | 33 | 61 | 179 |
| The same kind of step with a filter in each | 48 | 107 | 189 |
| Two columns that each read both | 27 | 73 | 315 |
| `FULL JOIN ... USING` | 7 | 14 | 38 |

That is quadratic, not linear: each step rebuilds the lambda so far. Ordering a group of joins is cubic.

## Not solved

Relations are still copied. A chain whose steps each name the previous `WITH` query twice, or each have a correlated subquery without an equality, doubles with each step, and is refused at about ten.
The binder would have to bind such a query once and store its rows, but a stored result must fit `broadcast.max_size`.
