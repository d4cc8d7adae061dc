# A parameter of a series or a mixed list lost its time or fraction

**Found by** an independent test of the clients. `generate_series(DATE '2026-01-01', $1, INTERVAL '1 hour')` had one row for 10:30 of that day, and
with asyncpg `i IN ($1, 1.5)` matched 2 for 2.5.

**Cause.** A series unified its bounds before it read the step, and the first comparison of a list gave the parameter its type.

**Fix.** An untyped bound of a series of times is a `timestamp`. Untyped arguments of a numeric series, and members of a list or an array, have the
common type of the others. Where PostgreSQL infers `timestamptz` beside a date, the parameter is a `timestamp`, whose offset is ignored.

**Cost.** One more pass over a list while planning; not measured.

**Tests.** `SeriesDifferentialTest.aParameterKeepsItsTimeOfDay` and `aParameterKeepsItsFraction`.
