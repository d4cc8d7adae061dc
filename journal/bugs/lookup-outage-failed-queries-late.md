# In an outage of the lookup store, queries took minutes to fail

An independent test of the clients' history submitted 400 queries while the simulator was down. 222 had no answer after 120 s.

**Cause.** Each attempt held a run permit for a whole `lookup.timeout`, although its worker had long had no answer from the store.

**Fix.** `OutageTimer` measures each shard's silence across requests. After 1.5 timeouts, the waiting calls fail together and new ones fail
early, while two a second probe the shard. It counts attempts and not expired calls, because a query is cancelled on all its workers when
the first one times out. The slowest of the 400 queries now failed after 21.5 s (one run, on four shared cores).

**Cost.** A query no longer outlasts an outage of more than 16.5 s, even if it began shortly before the end.

**Test.** `LookupFaultTest.aLongOutageFailsNewQueriesWithoutATimeoutEachAndEndsWithTheFirstResponse`. Its first version passed without
the fix: the store still answered version checks, and a hedged attempt ended the call.
