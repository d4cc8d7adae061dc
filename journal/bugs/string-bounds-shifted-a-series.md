# String bounds shifted a series

An independent test of SQL against PostgreSQL 15 found these wrong answers for pgjdbc outside UTC. They came with `LocalFields`.
The tests are in `SeriesDifferentialTest`.

## Fixed

| Symptom in New York | Cause | Fix | Test |
| --- | --- | --- | --- |
| A series from `?::timestamptz` with the string `2026-02-01` started on January 31 | The string was read in UTC, and the fields in the client's zone | Such a start does not turn on local fields | `aSeriesKeepsTheFieldsOfAStringBound` |
| `coalesce(instant, 'infinity') BETWEEN x AND '2030-01-01'` lost rows | `convertToLocalTime` needed a literal for the offset | It applies the zone to each row | `betweenConvertsASeriesElementBesideAString` |
| The epoch of a truncated `DATE` column matched no element | `convertInstants` skipped the columns of tables | It converts them | `aTruncatedDateColumnStartsInTheClientZone` |
| `least(x, 'epoch')` was shifted | The string counted as a local time | It counts as text with an offset | `epochIsAnInstantBesideAnInstant` |

Each test fails with the earlier binder. The first three cases also pass on a real cluster; the fourth ran only in the test.
Planning time was not measured. With the first three fixes, the tester's regressions fell from 92 to 52 of 3,644 comparisons.
As a cost, four cases in Kolkata with `date_trunc('day', ?::timestamptz)` and a string are wrong again, as before local fields.

## Open

- A series from `?::timestamptz` has local fields, and a Parquet column those of UTC, so a join on their fields matches other hours
  (`aParameterSeriesMatchesTheFieldsOfAZonedColumn`). No fix was attempted: without local fields, `x::date` of such a series would be wrong.
- Elsewhere in a statement with local fields, a string parameter or constant text column that is cast to `timestamptz` is shifted
  (`aStringParameterKeepsItsDateBesideASeries`, `aConstantTextColumnKeepsItsDateBesideASeries`). The tester tried converting the cast
  to UTC, which broke `local_column >= ?::timestamptz`.
- In any zone, the select item `(VALUES (outer_column))` is an internal error: a `NullPointerException` as a group key, and otherwise an
  `UnsupportedOperationException` (`ExpectedValueTest.groupByAllGroupsByCorrelatedValues`). Wrapping it in `SELECT *` in
  `ExpressionNormalizer` was written but withdrawn without a run, because that also rewrites every `IN (VALUES ...)`.
