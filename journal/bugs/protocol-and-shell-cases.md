# Eight small faults of the protocols and the shell

An independent test of the clients found them.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| CRLF in a script's literal became LF | `readLine` | Terminators are kept within quotes | `ShellTest` |
| An unwritable export or a lost coordinator ended a script | No `IOException` was caught | Only a failure of the script's own output ends it | `ShellTest` |
| psql cut a text at NUL | The byte was sent in the text format | `22021`, except for pgjdbc, which reads by length | `PostgresClientsTest` |
| A closed connection's query ran on behind 256 KB of messages | A paused socket reports no close | A ParameterStatus is written each second meanwhile | `PostgresClientsTest` |
| `--statement-timeout=9s` was ignored | Unmatched text was skipped | Hyphens are accepted, and other text is refused | `PostgresClientsTest` |
| `'missing'::regclass` was NULL | It was `to_regclass` | `42P01` for a constant or a parameter | `PostgresClientsTest` |
| `every` over `pg_index` had no row | A second list of aggregates | The parser's list | `PostgresClientsTest` |
| A second `DoGet` cancelled the first | Each stream deleted the query at its end | A ticket is claimed once | `FlightSqlTest` |

Text results cost a scan for NUL (not measured).
