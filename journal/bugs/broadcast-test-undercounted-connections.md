# A broadcast test undercounted connections

**Found by** a run of `ManyWorkersTest` on an overloaded machine. Once, a worker had 15 connections, and the test permitted 14.

**Cause.** It is inferred from the code; the failure did not recur. The test's image has three stripes: one of the index, and two of the column. Each is downloaded for
whichever of the eight coordinators requests it first. If a parent misses a ping, the download asks that coordinator whether the parent is live. The bound counted two such connections.

**Fix.** The bound counts three. Asking the coordinator of the cached route instead would save the connection, but that one may have ended, and a lost parent would then be bypassed later.

**Test.** `ManyWorkersTest.everyWorkerReceivesAndSendsOneCopyForEightCoordinators`.
