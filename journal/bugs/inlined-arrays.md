# Arrays that drivers inline were refused

**Found by** a comparison with PostgreSQL. `x = ANY('{1,2}')` and `ANY(ARRAY[...]::timestamptz[])` were errors, and with them each array in pgjdbc's simple mode.

**Cause.** Only a bare `ARRAY[...]` was rewritten to `IN`.

**Fix.** `ConstantArrays` also reads strings, empty arrays, NULL and `::` casts. It shares `ArrayText` with array parameters. Cost not measured.

**Tests.** `ParameterDifferentialTest.aConstantArrayMatchesItsElements` and `arraysAndUuidsMatchInBothQueryModes`.
