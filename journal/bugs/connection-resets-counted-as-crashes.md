# Connection resets counted as crashes

**Found by** an independent test of the core. Resets of workers' connections failed queries with "Workers ended during 3 consecutive attempts".

**Cause.** `CrashHistory` discarded a loss only if the same process was connected when the next attempt was checked. Just after another reset, it is not.

**Fix.** It also discards a loss if that process took part in a later attempt. With three resets of all connections within 18 s on real processes,
3 of 24 queries failed before, and 0 of 24 after.

**Cost.** None was measured. As before, two such resets make a query a suspect, which waits for its turn.

**Test.** `CrashHistoryTest.connectionResetsFailNoStageWhileTheRejoinedWorkersAreDisconnectedAgain`.
