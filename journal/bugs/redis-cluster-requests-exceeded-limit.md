# Requests to a Redis Cluster exceeded their limit

It was the recorded cost of [serving healthy primaries beside a silent one](outage-of-one-redis-primary.md), which a review of the promises
counted as a bug. With `lookup.max_in_flight_requests=8` and two paused primaries, a worker had 9 requests in flight.

**Cause.** The permits for requests that avoid the servers of those in flight were added to the limit.

**Fix.** `ShardQueue` takes that quarter out of the limit, and the same case has 7 in flight. Those requests still skip the estimate of bytes,
since one request for a silent server could use all of it, but [their measured bytes](redis-replies-evicted-rows.md) are limited.

**Cost.** Requests that need the same primaries have three quarters of the permits. A limit of 1 [keeps its additional permit](silent-redis-primary-held-reply-bytes.md).

**Test.** `LookupFaultTest.aSilentServerLeavesAPermitForTheKeysOfAnother` expected two requests under a limit of 1. It now also runs with a limit of 2,
and checks that the silent server gets only one of them.
