# The fixes of series and offsets caused wrong answers

**Found by** an independent test of [those](series-started-in-the-day-of-utc.md) [fixes](offsets-of-arguments-and-text.md), against PostgreSQL 15.
Its statements showed the fifth and sixth rows when they ran from more zones. The last two rows are older bugs.

| symptom | cause | fix |
| --- | --- | --- |
| asyncpg's date shifted by a day if `generate_series` or `date()` reused its parameter | Their `timestamptz` won over the other references | They infer it only if no other reference lacks a zone |
| Equal instants had different text | Only some got `+00` | Undone: the right text of `column AT TIME ZONE 'UTC'` depends on [a type that is not stored](columns-without-a-zone.md) |
| Beside a series with local fields, `least(now(), date)` and such unions were a day early | The result counted as an instant in all rows | Their instants are converted to the client's zone |
| A series from an instant to a truncated one shifted | Its elements in UTC counted as local | It has the origins of its start |
| In India, an hourly series matched no `date_trunc('hour', instant)` | Only the series had local hours | `LocalFields.truncateTime` applies the minutes of the zone's current offset |
| `AT TIME ZONE` of a local series of dates shifted | It was not converted to UTC first | It is |
| `x::date` over `generate_series(?::timestamptz, ...)` was a day early in Tokyo | The fields were read in UTC | Reading them gives the statement local fields |
| A local series shifted after `UNION ALL SELECT NULL` | NULL ended the tracking of the zone | NULL is disregarded |

With local fields, the text of an instant is now local too. Of 1,091 statements from each of five zones, none that was right before those fixes is wrong.

**Cost.** A statement that reads the fields of a series from `?::timestamptz` is bound twice, which was not timed, and its columns count as local.

**Tests.** In `SeriesDifferentialTest`: `aSeriesDoesNotMakeALocalParameterAnInstant`, `equalInstantsHaveEqualText`, `aLocalTimeKeepsItsFieldsBesideAnInstant`,
`aSeriesFromAnInstantIsNotShifted` and `anHourStartsInTheClientZone`. `aRepeatedParameterHasOneType` now executes its statements. That showed that two of them
are refused unless the client describes them first; no fix was attempted, and `anUndescribedRepeatedParameterHasOneType` is expected to fail.

**Kept.** 17 of 1,299 generated decimal expressions lost digits through the same fixes, and 221 became right. Of 16 that were examined, 15 divide by a product of
[an interval's factor](rounded-interval-factor.md), and now have the usual 10 places instead of 18. One statement that compares such a product and takes its floor also differs.
