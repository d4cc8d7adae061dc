# `AT TIME ZONE` converted a derived table's truncated date in the wrong direction

**Found by** an independent comparison with PostgreSQL 15, where `date_trunc` of a `DATE` and a series of dates are `timestamptz`.

**Cause.** `TimeZones` recognized the first only in its own operand, and the second never.

**Fix.** The origin `ZONED_DATE` follows both through expressions and relations until a cast. It only decides the direction of `AT TIME ZONE`:
making them instants would give Python an aware `datetime` for every `date_trunc('month', day)`.

**Cost.** None during execution; the planning time was not measured.

**Test.** `SeriesDifferentialTest.aDerivedDateConvertsInTheDirectionOfItsType`.
