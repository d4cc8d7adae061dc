# A slow link to Redis failed lookups

An independent test of the clients and connectors joined 20,000 hashes of 10 KB on two workers, at 2 MB/s for each. The query failed with
"no response" after 53 s, although replies never paused for over 0.3 s.

**Cause.** A read's timeout also ran while the server answered the pipelines before it.

**Fix.** A read may exceed its timeout while each server that it awaits has answered a pipeline within 4 s. Replies to pipelines that were sent
much later do not count, so a command that was redirected to a silent node still times out. The query is right after 196 s.

**What remains.** The proxy carried 739 MB for these 200 MB, and 666 to 755 MB without a bandwidth limit. The cause was not examined.

**Cost.** On such a link, a lookup can take longer than `lookup.timeout`.

**Test.** `RedisPipelineTest.aReadMayExceedItsTimeoutWhileTheServerAnswers`.
