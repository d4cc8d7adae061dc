# Regressions of pgjdbc's zone

**Found by** an independent test of the [previous fix](client-zone-of-session.md), from New York and against the released versions.

- **`date_trunc('day', instant) = ?` matched 19 of its group's 24 rows.** The comparison added the offset before the truncation, and the select list did not.
  A time without parameters is now truncated to a day or more in UTC in both places.
- **`column AT TIME ZONE 'UTC' < ?::timestamp` gave 17 rows instead of 12** for a Parquet column with a time zone. The parameter was converted from the JVM's zone.
  Beside this expression it keeps its fields again, as in the released versions. The [kind of the column is unknown](columns-without-a-zone.md).
- **A column that `USING` merges from a local time and an instant took the parameter's offset.** Outside UTC, it is local again. Its test had compared New York
  with PostgreSQL in UTC; the replacement compares each zone with the same one.

**Open.** `SET TIME ZONE 'UTC'` changes `coalesce(column, now())` from `timestamp` to `timestamptz`, so a cached statement is `0A000`, which fails its transaction.
Sending the new values under the old type was rejected on paper: pgjdbc would read binary instants as local times, without an error.

**Cost.** Near midnight, `date_trunc('day', now())` beside a parameter is the day in UTC, as documented, and not that of PostgreSQL.

**Tests.** In `InferredTypeDifferentialTest`: `aTruncatedInstantMatchesItsSelectedValue`, `aColumnOfInstantsAtUtcIsComparedWithTheFieldsOfATimestamp` and
`aMergedColumnKeepsTheLocalTimeOfItsFirstSide`. `aCachedStatementSurvivesAChangeOfTheTimeZone` is expected to fail.
