# A series or an aggregate of pgjdbc's timestamps met instants in UTC

**Found by** [comparisons with PostgreSQL](client-zone-of-session.md). From New York, `instant IN (SELECT * FROM generate_series(?::timestamp, ...))` was five
hours off.

**Cause.** `ClientTimes` lost a parameter in a series, an aggregate, a window function and a union. In `instant IN (subquery)`, it converted only the left side.

**Fix.** It follows the start of a series, the argument that an aggregate or a window function selects, and a union whose branches are all such times.
The fields of a subquery are converted too, and the end of a series is converted to the zone of its start.

**Cost.** Only sessions of pgjdbc outside UTC are affected; the planning time was not measured.

**Test.** `ParameterDifferentialTest.aSeriesOfParametersIsComparedInTheClientZone`, which was expected to fail.

**Regression**, found by an independent test of these fixes. Beside `now()`, the parameter of `generate_series(?, now(), ...)` or `lag(?, 1, now())` is a
`timestamptz`, so from New York it was five hours off against a local column, which release 4458f3c matched. Nothing linked the result to the parameter.
Outside UTC, a use of the result as a local time now makes the parameter one, as for `coalesce(?, now())`, also through a scalar subquery or `USING`, and the
end of the series is converted to the client's zone. A Parquet column with a time zone counts as local here too, as in 4458f3c.
`InferredTypeDifferentialTest.aParameterBesideAnInstantMatchesALocalColumn` shows it.
