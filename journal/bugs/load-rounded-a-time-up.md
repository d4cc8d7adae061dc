# A load rounded 23:59:59.9999999 up to 24:00:00

**Found by** independent testing with public bug reports (model-run). The value is the largest `time` of SQL Server.

**Cause.** Only timestamps dropped their nanoseconds. `TIME`, and arrays of times or timestamps, used the casts of SQL, which round.

**Fix.** `ExactCasts` truncates the fractions of all of them before the cast.

**Test.** `CsvLoadTest.nanosecondsOfADeclaredTypeAreRoundedDown`.
