# `UPDATE ... SET a = unnest(b)` lost and duplicated rows

Independent testing with reported cases (model-run) updated a row with an empty array and one with two elements. The first vanished, and the second appeared twice.

**Cause.** The assigned values became a select list, which expands such functions. Two rows were removed and two written, so the check of the counts passed.

**Fix.** `RowChangeBinder` binds the values as expressions of one row, which refuses the function, as PostgreSQL does.

**Cost.** None.

**Test.** `writes.sql` in `WriteDifferentialTest`.
