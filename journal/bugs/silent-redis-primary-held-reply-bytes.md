# A silent Redis primary held the reply bytes of the others

An independent test of [the measured replies](redis-replies-evicted-rows.md) paused one of three primaries during two joins. A point query
for a healthy primary took up to 16 s, and 11 s with `lookup.max_in_flight_requests=1`.

**Cause.** All primaries shared one `ReplyLimiter`, whose bytes the unanswered pipelines held. A limit of one request had
[lost its reserved permit](redis-cluster-requests-exceeded-limit.md).

**Fix.** Each primary has its own limiter and its own pipeline, since it also has its own `maxmemory`. A queued pipeline whose request has
timed out is not sent. A limit of 1 has its additional permit again: one permit cannot both wait for a silent primary and serve another.

**Cost.** The measured bytes are limited for each primary instead of in total; the estimates of `ShardQueue` and the heap's `ReplyBudget` remain
totals. With a limit of 1, two requests can be in flight to a cluster.

**Tests.** `RedisPipelineTest.aSilentPrimaryHoldsNoBytesOfAnother` and `aClosedReaderDoesNotSendItsQueuedPipeline`.
`LookupFaultTest.aSilentServerLeavesAPermitForTheKeysOfAnother` runs with limits of 1 and 2, and counts the silent server's requests at its end.
