# Errors in the columns of a stored WITH query

**Problem.** A large `WITH` query is stored with all its rows and columns. So it failed for a division in a column that nothing read, or in a row that
every reader excluded, although the same statement worked while it was small enough to inline.

| option | outcome |
| --- | --- |
| Store only the queries that are named twice | Fixes the reported statement and no other. Not built |
| Prune the snapshot to its readers' columns | Needs a fixpoint over all snapshots, and does not help with rows. Not built |
| Move the select list above the snapshot | Stops at the first union or aggregation. The reported division was in 16 branches of a union |
| **Store a failing value as its error** | Chosen, in `DeferredErrors` |

Expressions that can fail move up through filters, sorts, windows and joins. At a union, an aggregation (also with `DISTINCT` or grouping sets), the optional side of an outer join and the snapshot,
they become a value and a column of `CATCH_ERROR`, which the reader rethrows. Columns that decide the rows, such as keys and conditions, still fail at once.
Only statements above a size limit pay for the second evaluation. The argument of an aggregate that can only overflow stays as it is, so that a materialized view
can answer it.

A repeated query that is inlined has a barrier, at which a condition on a computed column stops. The same rewrite moves its divisions and casts from text above that
barrier.

**Limit.** A repeated query with a `LIMIT` breaks its ties by all its columns, and so evaluates them. PostgreSQL evaluates every column of a repeated query.
