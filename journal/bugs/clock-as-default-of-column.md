# One parameter met both a local column and the clock

**Found by** a comparison with PostgreSQL during the [previous fix](instants-in-every-expression.md), and a review of it. Outside UTC,
pgjdbc got wrong rows for `coalesce(ended_at, now() + INTERVAL '1 day') < ?`.

**Cause.** The parameter was either a local time or an instant for all rows. Near the clock, each choice is wrong for some of them.

**Fix.** It stays local, and `LocalComparison` adds its offset to the instants among the comparison's operands. After a derived table, an
aggregate or a subquery, rows from the clock are recognized by their values, which are constants with microseconds. Where truncation or a
per-row interval prevents that, both readings are evaluated, and the query fails if they differ. There, a value at midnight counts as a
date, as in earlier releases; its day is that of UTC.

The first attempt missed literals with an offset among the operands. Reading the clock in the client's zone throughout a statement was
rejected on paper: it changes `sold_at < now()`, which is documented to be in UTC.

**Open.** As a result column, the expression has one type. pgjdbc reads `timestamp` right for the column's rows and shifts those of the clock;
`timestamptz` would do the opposite. Both need a session with a time zone.

**Cost.** A `CASE` in such a comparison with a derived column; not measured.

**Tests.** `ParameterDifferentialTest.eachBranchIsComparedByItsKind` and `aTimeOfAnUnknownKindIsRefusedOnlyIfItsKindDecides`.
`theClockAsTheDefaultOfAColumnIsReadAsAnInstant` is expected to fail.
