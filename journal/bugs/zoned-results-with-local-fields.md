# Results described as timestamptz shifted dates and local times

**Found by** an independent test of the [previous fix](instant-result-described-as-timestamp.md). In New York, pgjdbc read
`date_trunc('month', to_timestamp(seconds))` as the last day of the previous month, and `sold_at::timestamptz` 5 hours early.

**Cause.** Every `timestamptz` counted as a time in UTC, also one whose fields PostgreSQL interprets in the zone of the session.

**Fix.** `ValueOrigins` keeps these local for pgjdbc, in results and beside parameters: truncations to a day or more, parsed text, casts of
local times, a column `AT TIME ZONE 'UTC'`, and a choice between times of which the first is local.

**Later.** The rule now holds only [outside UTC, and not for `AT TIME ZONE`](client-zone-of-session.md). `::timestamptz` of a column of instants
or of text with offsets, and `date_trunc` of an instant with a parameter as its unit, [stay local](columns-without-a-zone.md) there, although
their parameters were right in 4458f3c. Selected truncations use the days of UTC.

**Cost.** Planning only; not measured.

**Tests.** `ParameterDifferentialTest.aZonedTimeWithLocalFieldsIsNotShifted`.
