# One failed write ended all read-ahead

**Found** by a review of [the queue for unrepeatable results](idle-unrepeatable-results.md). No release had that queue.

**Symptom.** A coordinator's spill directory was unwritable until 6 s after a drain began beside ten idle exports. The drain was still waiting after 30 s.

**Cause.** A `FrameQueue` never wrote again after a failure, and its `BufferingSink` kept the coordinator's only read-ahead permit.

**Fix.** A queue writes again after 3 s, and releases the spill space that the failed write had reserved. The sink releases the permit meanwhile.
The drain ends after 8 s. The retry uses a new range of the file, because a write that was abandoned on a stalled disk may still complete.

**Cost.** While a disk fails, each idle queue tries one write every 3 s. The written part of a failed write does not count toward `execution.spill_limit`.

**Tests.** `FrameQueueTest.aFailedWriteIsRetried`, `BufferingSinkTest.aFailedWriteReleasesTheReadAheadPermitAndItsSpillSpace`.
