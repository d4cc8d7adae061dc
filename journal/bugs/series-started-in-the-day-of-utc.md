# A series from a truncated instant started in the day of UTC

**Found by** an independent test of [earlier fixes](series-and-list-types-regressed.md). For pgjdbc outside UTC,
`generate_series(date_trunc('month', now())::date, now(), ...)` was empty or a month too long while UTC was in another month. Also,
`to_char` of `generate_series(?, now(), ...)` did not match that of other instants, and was in UTC beside `nullif` or a set operation.

**Cause.** The fields of an instant were always read in UTC, and those of the series in the client's zone.

**Fix.** If a bound has a truncated instant or a `timestamptz` parameter with local fields, the statement is bound again. `LocalFields` then reads
the fields of all its instants in the client's zone, and `ClientTimes` converts them back where they meet an instant. Two designs were rejected on paper.
Converting only the bounds would lose the latest rows of a join on `date_trunc('day', instant)`. Converting in every statement would change the
documented meaning of `current_date`.

Of 2,052 generated statements from three zones, 1,223 differed from PostgreSQL 15 before and 30 after; none of the others changed. Most of the 30 start at
`?::timestamp`, which keeps the fields of other instants in UTC, because such a parameter may be bound in UTC.

**Cost.** Such a statement is bound twice; the time was not measured. A table's column counts as local beside the series, so one that holds UTC needs
`SET TIME ZONE 'UTC'`, or its latest hours have no element west of UTC. The elements are local times, so an hourly series has 24 on the day of a clock change;
`anHourlySeriesFollowsDaylightSavingTime` is expected to fail. Stepping in UTC was rejected on paper: both instants of a repeated hour would join the same rows.

**Tests.** In `SeriesDifferentialTest`, `aSeriesStartsInTheMonthOfTheClientZone`, `aFormattedSeriesMatchesAFormattedInstant` and `aSeriesInNullifHasLocalFields`
were expected to fail, and `aSeriesOfTruncatedInstantsMatchesTheLocalFieldsOfOtherInstants` is new. `aSeriesFromATruncatedInstantCoversTheDayOfTheClientZone`
replaces `aSeriesFromATruncatedInstantEndsInUtc`, which expected 4 rows where PostgreSQL has 23.
