# A series or an aggregate of pgjdbc's timestamps met instants in UTC

**Found by** [comparisons with PostgreSQL](client-zone-of-session.md). From New York, `instant IN (SELECT * FROM generate_series(?::timestamp, ...))` was five
hours off.

**Cause.** `ClientTimes` lost a parameter in a series, an aggregate, a window function and a union. In `instant IN (subquery)`, it converted only the left side.

**Fix.** It follows the start of a series, the argument that an aggregate or a window function selects, and a union whose branches are all such times.
The fields of a subquery are converted too, and the end of a series is converted to the zone of its start.

**Cost.** Only sessions of pgjdbc outside UTC are affected; the planning time was not measured.

**Test.** `ParameterDifferentialTest.aSeriesOfParametersIsComparedInTheClientZone`, which was expected to fail.
