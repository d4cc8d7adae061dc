# Keyset pagination over an instant skipped or repeated rows

**Found by** an independent test of the clients. Paging with `to_timestamp(seconds) > ?` through pgjdbc returned 50 of 200 rows in New York,
and never ended in Berlin. `? AT TIME ZONE 'Asia/Tokyo'` was refused for a `timestamptz` parameter, and reversed after `'UTC'`.

**Cause.** An earlier fix applied a parameter's offset beside an instant, but each result was described as `timestamp`, which pgjdbc reads
in its own zone. A `timestamptz` parameter also reached the binder as a plain `TIMESTAMP`.

**Fix.** `Type.TIMESTAMPTZ` marks such parameters and result columns. Expressions never have it.

**Cost.** Drivers return zoned values for these columns, as with PostgreSQL: an aware `datetime` in Python, and text with `+00`.
Describing a statement with an inferred `timestamptz` parameter plans it twice.

**Tests.** `ParameterDifferentialTest.keysetPaginationReturnsEachRowOnce` and `anInstantParameterStaysOneInTheResult`.
