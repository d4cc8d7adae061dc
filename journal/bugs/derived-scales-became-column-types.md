# CREATE TABLE AS rounded later rows, and some declared types were ignored

Independent testing as a user (model-run) created a table with `0::numeric`, and inserted 12.75, which became 13. Testing of stored data found that `time(0)` and `varchar(3)[]` were
accepted without effect, and that `ALTER VIEW` renamed a table.

**Cause.** The columns got the scale that the planner derives in order to compute in integers, here `DECIMAL(10,0)`. The check of declarations knew neither `TIME` nor arrays, and
the parser dropped the kind of `ALTER`.

**Fix.** As in PostgreSQL, only a copied column or a cast declares a scale or a length; other decimals become `NUMERIC`. The planner folds `price + 0` and `price::numeric` into `price`,
so the binder records this for each select item. A value of more than 34 digits fails instead of being rounded. The length of an array's strings is enforced, and the precision of a time is refused.

**Cost.** Such a column prints no trailing zeros, and is a Decimal256 in Arrow. On a shared machine, storing 2M products took 0.30 and 0.46 s instead of 0.27 and 0.30 s, and a sum of them 0.09 and 0.11 s instead of 0.10 and 0.09 s.

**Tests.** `column-types.sql` in `WriteDifferentialTest`, and `SqlWriteTest.aFailedStatementChangesNothingAndLeavesNoFiles`.
