# NOT IN closed a Redis connection that was answering

An independent test of [the fix for half-open connections](half-open-redis-primary.md) repeated a `NULL NOT IN` query during a join of 20,000
hashes at 0.7 MB/s. The join failed with "Connection closed" after 89 and 107 s.

**Cause.** The sample of keys did not count as a wait for the server, so 4 s behind other pipelines counted as silence.

**Fix.** On a single server, the sample is tracked as a read is. The join is right after 113 s, on one connection.

**Cost.** The sample waits for its turn: the `NOT IN` queries of that test took up to 49 s.

**Test.** `RedisPipelineTest.aSlowSampleKeepsAConnectionThatAnswersOtherReads`. Its first version failed with the fix too, because no read was
answered for over 4 s: replies to `RANDOMKEY` do not count as progress.
