# A function dropped its parameter's offset, and the text of an instant had none

**Found by** an independent test of the clients, against PostgreSQL 15.

| symptom | cause | fix |
| --- | --- | --- |
| `date($1)` and `generate_series($1, $2, interval)` ignored the offset of a text. asyncpg's aware `datetime` lost it in the first, and was refused in the second | They inferred `date` and `timestamp` | They infer `timestamptz`, except for pgjdbc outside UTC |
| `instant::text`, `\|\|` and `concat` lacked `+00` | They formatted a `TIMESTAMP` | `InstantText` added it, which was [undone](local-fields-regressed.md); its test is expected to fail |

`column AT TIME ZONE 'UTC'` keeps its text, which is right for [a Parquet column with a time zone](columns-without-a-zone.md). A parameter that is compared with
`date_trunc` of a date stays a `timestamp`, like that result: as a `timestamptz`, asyncpg would shift a value that it has just read.

**Cost.** asyncpg converts a naive `datetime` in these positions from its machine's zone, as with PostgreSQL. The text takes three more string functions; not measured.

**Tests.** `SeriesDifferentialTest.anUntypedTimeArgumentKeepsItsOffset` and `theTextOfAnInstantHasItsOffset`. One case each of
`StatementDescriptionTest` and `ExpectedValueTest` expected the old type and text, and now expects PostgreSQL's.
