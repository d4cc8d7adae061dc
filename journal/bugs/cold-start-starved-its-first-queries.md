# A cold start left its first queries waiting for over 45 s

**Found by** independent testing of histories (model-run): nine new nodes on four cores under the load of `bench faults`, with a coordinator paused for 12 s.
After [deferred admission](../deferred-admission.md), 4 to 8 requests of a run still waited 45 to 60 s, most of them over Flight SQL.

**Causes,** from thread dumps and a log of each attempt's states.

1. Workers preferred new queries without a bound, so an attempt with 26 ms of CPU time was queued for 29 s.
2. A coordinator's first Flight SQL call built the protocol's descriptors, and 33 calls waited for that class initializer. The first calls reached the planner after 6 s.
   That was before their deadline began, and it moved their failover into the pause.
3. The load generator initialized Arrow's schema classes in its first response, and waited up to 5 s for a refused connection to close before it tried the next coordinator.

**Fix.** [Overdue queries](../overdue-queries.md) run in the order of their submission. A coordinator initializes the message classes in the background when it starts, and the load generator before
its load. It closes a refused connection in the background; the coordinators get the same connections and calls as before.

**What remains.** A client that is deferred by one coordinator for 10 s, and then meets the other's pause, waits for about 37 s by design. On three cores the load exceeds the capacity for longer, and waits still pass 45 s.

**Cost.** Every coordinator loads these classes, also without a Flight SQL client.

**Tests.** `TaskSchedulerTest.overdueQueriesRunInTheOrderOfTheirSubmissionBesideANewOne` and `FlightStartIT`. The changes of the load generator have none.
