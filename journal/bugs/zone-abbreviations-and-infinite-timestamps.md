# Zone abbreviations, and infinite timestamps in other units

An independent review found both.

- `AT TIME ZONE 'CET'`, `MET`, `EET` and `WET` were an hour off in summer. `java.time` has them as regions with daylight saving time,
  and PostgreSQL as fixed offsets. `TimeZones` now maps them to fixed zones.
- The infinities that DuckDB writes to a column of nanoseconds became the years 1677 and 2262, because `WordReaders` divided them by
  1,000. It now keeps both values, also for milliseconds. A table that was imported earlier keeps the finite values until it is imported
  again.

The cost is one comparison for each imported timestamp in those units; not measured. `PostgresDifferentialTest` has both, under
"Abbreviations" and "Infinite timestamps" in `postgres/queries.sql`.
