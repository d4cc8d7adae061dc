# Equal rows shared one decision

Independent testing of lookups (model-run) changed profiles during a `MERGE` whose condition looked them up. It failed with "would change a row twice", although each row had
one source row. It was already known that equal rows shared the result of `random()`.

**Cause.** Rows were removed by the values of the columns that the statement names, but a lookup or `random()` had matched only some of the rows with those values.

**Fix.** Each effect names its row by [its id](../row-ids.md).

**Cost.** Up to 2.6 times the time of a joined statement that changes millions of rows by few keys.

**Test.** `RowDecisionTest.equalRowsHaveIndependentRandomValues`. The changing lookup was rerun only on real processes: 30 of 30 statements succeeded.
