# A series up to `now()` was shifted for pgjdbc outside UTC

**Found by** an independent test of [the previous fix](series-of-client-times.md), which caused the first two cases.

| symptom | cause | fix |
| --- | --- | --- |
| `generate_series(date_trunc('day', now())::timestamp, now(), ...)` was empty in New York's evening | The end was converted to the client's zone for any local start, also one with fields in UTC | It is converted only if a parameter determines the start |
| Beside a join on `x::date`, `x > now()` was off by the zone's offset | The series had local fields, but `ClientTimes` did not track it | It does, and converts it for comparisons, `epoch` and `AT TIME ZONE`. An instant beside it in `least`, `CASE`, `lead` and the like gets the client's zone |
| `to_char(x, ...)`, `date_trunc` and `extract` gave the previous day east of UTC | Only a cast or a local column made the parameter a local time | These functions do too, for a series |

The first version made `to_char` shift comparisons with `column AT TIME ZONE 'UTC'` and with a literal that has an offset. A comparison of 186
statements on PostgreSQL 15 and both builds showed that.

**Cost.** Other instants keep their fields in UTC, so `to_char(x, f) = to_char(instant, f)` no longer matches as in PostgreSQL. That is a known issue,
and was judged rarer than a label. The planning time was not measured.

**Tests.** `SeriesDifferentialTest.aSeriesFromATruncatedInstantEndsInUtc` and `aSeriesUpToTheClockHasLocalFieldsAndKeepsItsInstants`.
