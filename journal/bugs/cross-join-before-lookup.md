# A join to a looked-up column was planned as a cross join

An independent test of the core joined a large table to a column of a lookup table whose keys came from a small table. The query had no answer
after 40 s.

**Cause.** The largest table always began the chain of inner joins. It could reach the keys only through a cross join.

**Fix.** The chain begins at a table from which all others can be joined on a condition, and a lookup table counts as reachable only by its key.

**Cost.** The large table becomes the build side. Not measured.

**Test.** `RedisQueryTest.aJoinToALookedUpColumnIsNoCrossJoin`.
