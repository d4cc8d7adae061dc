# A half-open connection to one Redis primary was replaced late

An independent test of the clients and connectors dropped the bytes of established connections to one of three primaries, and started a query
every 0.5 s. The slowest took 11.9 s.

**Cause.** Since [each pipeline counts as a reply](slow-redis-server-failed-lookups.md), the healthy primaries restarted the one silence timer.

**Fix.** Each server has its own time of the last reply, and a read is silent if any server that it awaits is. The slowest query takes 4.2 s.
The check of the primaries has its own connections, and gets 4 s after the read. A first version kept the shared timer for it, and failed the test.

**Cost.** Each command's key is hashed once more; not measured.

**Test.** `RedisPipelineTest.aHalfOpenConnectionToOnePrimaryIsReplacedWhileAnotherAnswers`.
