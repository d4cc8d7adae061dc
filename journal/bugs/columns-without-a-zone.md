# Outside UTC, pgjdbc and PostgreSQL disagree about times without a zone

**Found by** [comparisons with PostgreSQL](client-zone-of-session.md). These stay open. Only the last two remain after `SET TIME ZONE 'UTC'`.

**A time without a zone meets an instant in UTC**, as in `sold_at < now()`; PostgreSQL uses the JVM's zone. Take two programs in New York that
send this statement. One has local times in the column, and was written for PostgreSQL. The other has instants in it, and follows the manual of
72eaf68, which promises UTC. The server sees the same bytes from both, so no answer is right for both, and a refusal breaks the second. The same
holds for a parameter that is bound in UTC, and for the day or hour of an instant.

**`getTimestamp` shifts the `now()` rows of `coalesce(column, now())`.** A result column has one type. As a `timestamptz`, the column's rows need
the choice above. As a `timestamp` with the clock in the JVM's zone, it is wrong for a reader with a `Calendar` in UTC, who is right today, and
the server never sees that `Calendar`. An offset in the text of some rows cannot work, because pgjdbc changes to the binary format. For the
round trip of such a value, a parameter beside it is local in the zone of its `Calendar`, even if that is not the JVM's.

**A column of text with offsets is local after `::timestamptz`.** Its kind varies by row. Three designs were rejected on paper. As an
instant, text without offsets is shifted, which was [an earlier bug](zoned-results-with-local-fields.md). Converting those rows from the JVM's
zone changes their day and hour. Testing each row only in comparisons breaks keyset pagination, because results stay local.

A fourth design was built and run: the cast converts the rows that end with an offset to the JVM's zone, so that all rows are local. From New York,
on 26 such rows, it corrected `t::timestamptz < ?` (17 rows instead of 12) and `getTimestamp`. It broke four results that 72eaf68 has right: a comparison
with an instant (22 instead of 17), `extract(epoch ...)`, every value for a `Calendar` in UTC, and `count(DISTINCT ...)`, because the two instants of a repeated
hour became equal (25 instead of 26). The last two follow from any local representation, so it was discarded.

**A Parquet column with a time zone is a `timestamp`**, so `AT TIME ZONE 'UTC'` gives an instant, and Python an aware `datetime`. For a
`timestamptz`, PostgreSQL gives the same fields without a zone. The tables of released versions do not record the difference, so a new flag would
make the result depend on the version that imported a table. A local result for all columns is wrong for real `timestamp` columns. Outside UTC,
`column AT TIME ZONE 'UTC' < ?` therefore differs from PostgreSQL for such a column, and `< ?::timestamp` for a real `timestamp` column. Both answer as 4458f3c does.

**`sold_at < coalesce(?, now())` ignores pgjdbc's offset in a session in UTC too.** The manuals of 72eaf68 and 4458f3c promise that.

**Tests.** In `ParameterDifferentialTest`, these are expected to fail: `aLocalColumnIsComparedWithTheClockInTheClientZone`,
`theClockAsTheDefaultOfAColumnIsReadAsAnInstant`, `anOffsetAppliesBesideTextWithOffsets` and `aColumnOfInstantsAtUtcIsALocalTime`.
