# pgjdbc's offsets applied in sessions that were in UTC

**Found by** a review of the [previous fix](clock-comparison-spellings.md), and then by running 111 statements through pgjdbc here and in
PostgreSQL 15, with several zones of the JVM and of the `Calendar`. These differed:

| JVM | `Calendar` | before | after |
| --- | --- | --- | --- |
| New York | New York | 40 | 11 |
| New York | Tokyo | 38 | 14 |
| New York, after `SET TIME ZONE 'UTC'` | New York | 51 | 2 |
| UTC | New York | 19 | 2 |
| UTC | UTC | 0 | 0 |

The rest is [open](columns-without-a-zone.md). A suspected error in `instant + (?::timestamp - column)` does not exist: that sum is `UNSUPPORTED`.

**Causes and fixes.**

- The zone was the text of the startup message, so `SET TIME ZONE 'UTC'` had no effect, and `Etc/Zulu` or `GMT+00:00` counted as outside UTC.
  It is now a `ZoneId` in the session's parameters, which follows `SET`, `RESET` and transactions. A prepared statement infers its parameters
  again when it changes. The rules for local times beside instants apply only outside UTC.
- A `timestamp` parameter beside an instant got the offset of its `Calendar`. PostgreSQL drops that and uses the session's zone.
- It was converted before its arithmetic, which was an hour off across a change of daylight saving time, and not at all behind `date_trunc`
  or a derived table. `ClientTimes` follows it and converts it in each comparison.
- `column AT TIME ZONE 'UTC'`, `(text || '+00')::timestamptz` and a column that `USING` merges with an instant were local times. They are instants,
  as in PostgreSQL for a `timestamp` column, and as `docs/sql.md` has said of the first since 72eaf68.
- In the simple query mode, `DECLARE` left inlined values as literals, so even `sold_at < ?` was shifted. A cursor also did not inherit how
  its parameters are used.

**Cost.** In a session in UTC, pgjdbc gets `timestamptz` wherever PostgreSQL gives it, and refuses to read that as a `LocalDateTime`. If
`SET TIME ZONE` changes such a column of a prepared statement, its next execution is `0A000`. The planning time was not measured.

**Tests.** In `ParameterDifferentialTest`: `aPreparedStatementFollowsTheTimeZoneOfTheSession`, `theZoneOfTheJvmReplacesTheOffsetOfATimestamp`,
`aLocalParameterIsComparedWithTheClockInItsZone`, `aCursorKeepsTheMeaningOfItsParameter` and `anOffsetAppliesBesideAColumnInUtc`. Several tests had
compared a connection from UTC with PostgreSQL in New York. Both now connect from New York, and four inputs that an earlier fix had dropped are back.
