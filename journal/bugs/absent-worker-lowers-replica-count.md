# A replacement during a restart lowered the replica count

**Found by** an independent test of the operator's tools. A table with three replicas had two after a `table replace` that ran
while one of three workers restarted.

**Cause.** The default was limited by the connected workers.

**Fix.** It is limited by the undrained workers of the catalog.

**Cost.** Such a command is now refused with a retryable error, unless it names `--replicas`.

**Test.** `CommitSafetyTest.anAbsentWorkerDoesNotLowerTheDefaultReplicaCount`.
