# A fault of a Redis primary made NOT IN with a NULL unsupported

An independent test under load restarted primaries, and `NULL NOT IN` gave `UNSUPPORTED`, which clients do not retry.

**Cause.** In a cluster, one failed command discarded the sample, and every failure of the probe counted as "no row found".

**Fix.** The sample uses the replies that have arrived. If all its commands fail, or the read of the sampled key does, a transient error is retried
and ends as `LOOKUP_FAILED`. A refused command is still no error. Under 14 faults, all 1,363 queries were right. A first version that discarded a
sample at its timeout gave three `UNSUPPORTED` while a primary was paused.

**What remains.** The result is still `UNSUPPORTED` if the primaries that answer yield no key of the table, or a step of the probe yields none
within 2 s. The probe also runs for queries that do not need it, so an error there would fail queries that have an answer.

**Cost.** A query that does not need the probe also waits for its retries; not measured separately.

**Tests.** `RedisSourceTest.existenceProbeReportsAClusterThatIsDown`, `existenceProbeFindsARowWhileAnotherPrimaryIsSilent` and
`keysAreSampledWhileAnotherPrimaryIsDown`.
