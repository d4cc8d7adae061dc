# The types of series and lists changed seven correct results

**Found by** an independent test of the fixes for [series outside UTC](series-up-to-the-clock-outside-utc.md),
[truncated parameters](parameter-of-series-or-list-truncated.md) and [sums](sum-of-series-divided-as-decimal.md), which caused them.

| symptom | cause | fix |
| --- | --- | --- |
| Outside UTC, a series from `date_trunc('month', now())::date` or from a truncated parameter ended on the wrong day or hour | The end was no longer converted for a local start | It is again, unless the start is an instant truncated to its day in UTC |
| `to_char(x, ...)` made `USING (x)`, `EXCEPT`, `nullif` and `least` with an offset match other instants | It gave the series local fields, which these did not convert | `USING` converts like `ON`. Beside an instant in the others, reading fields leaves the series in UTC. Two series get the same zone |
| `100 / nullif(sum(g), 0.0)` truncated | The second operand was ignored | It counts unless it is an integer |
| `'2024-01-21 10:00' IN (day, ts)` lost rows, and `'5' IN (integer, bigint, text)` failed | The string was typed once | It is typed for each member if a column is neither a number nor a timestamp |
| asyncpg refused an aware `datetime` as the bound beside a date | It was inferred as `timestamp` | It is `timestamptz`, except for pgjdbc outside UTC |

A comparison of 342 statements with PostgreSQL 15 showed that the first version missed two series in a set operation, and `coalesce(?, now())` as a start.

**Cost.** The fields of instants are still in UTC, which leaves two known issues. A series from the truncated month is empty or a month too long
while UTC is in another month than the client, and likewise for other units. A series that stays in UTC has its labels in UTC.
Truncating in the client's zone was not attempted. The planning time was not measured.

**Tests.** `SeriesDifferentialTest`: `aSeriesFromALocalTimeEndsInTheClientZone`, `aSeriesUpToTheClockHasLocalFieldsAndKeepsItsInstants`,
`aSumDividesByItsTypeInPostgres`, `aStringHasTheTypeOfEachColumnOfAList` and `aBoundBesideADateIsAnInstant`.
