# Bound values changed on their way to the planner

An independent test of the clients found these by comparing with PostgreSQL 15.

| client | symptom | cause | fix |
| --- | --- | --- | --- |
| Java | A `LocalDateTime` lost its time beside a date; `0.1f` did not equal its `REAL` | JSON had only untyped strings and exact numbers | Typed values in the HTTP API |
| Flight JDBC | `sale_date - ?` with 7 gave a day count | The driver converts between dates and integers | A cast is required if the statement also plans with the other type |
| Flight JDBC | `$1 = 0 OR large_id = $1` matched another key | The first context decided | The strictest decides |
| Flight JDBC | `id + ?` rounded to the largest long | An exception for range bounds applied everywhere | It applies only to comparisons |
| psycopg | An array element lost a trailing U+3000 | `String.strip` | Only ASCII white space is removed |
| psycopg | An offset was dropped, a timestamp truncated, a long decimal compared as a double | See [offsets](pgjdbc-timestamp-offset.md) and [inferred types](inferred-parameter-became-double.md) | |

`7 + ?` with `setDate` still gives a number. The driver's integer, float and date converters all take a date as an `Integer`, so
no declared type accepts one and refuses the other, and requiring a cast for every `quantity + ?` would refuse ordinary queries.

Some Flight statements now need a cast, and are planned once more when they are prepared (not measured). The Java client needs a
coordinator of its own version for typed values. `JdbcDriverTest`, `ResultReaderTest` and `PostgresClientsTest` show the bugs.
