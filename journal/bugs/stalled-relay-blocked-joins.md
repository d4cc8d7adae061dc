# A worker with a stalled disk blocked the images that it relayed

**Found by** an independent test of the core, which froze one worker's file system. Joins that needed a new image had no page and no error after 42 to 55 s.

**Cause.** A download asked the coordinator about its parent only after a failed ping. The stalled worker had left the cluster, but answered pings.

**Fix.** A download that has waited 5 s for a chunk asks in any case, and bypasses a worker that has left. It costs four small calls each second of such a wait.

**Test.** `SectionTransferTest.lostRelayThatAnswersPingsIsBypassed`.
