# A readmitted worker without a store link failed a query

**Found by** an independent test of the [readmission of workers](recovered-worker-stayed-avoided.md), which had caused it. No release has it.

**Symptom.** One worker had no link to the lookup store, and another had several damaged files. A lookup join after a partitioned window failed
with `LOOKUP_FAILED` in 3 of 3 runs.

**Cause.** The second damaged file readmitted the first worker. It got lookups again, and the only lookup retry of those 30 s was used.

**Fix.** If the lookups of a readmitted worker fail, it is avoided again, and not readmitted until another lookup retry is permitted.
The query now gave the right rows in 2 of 2 runs, and also with a broken link between the other workers.

**Cost.** The readmission still takes one failed attempt: those two runs took 19 and 23 s.

**Test.** `RetryPolicyTest.aReadmittedWorkerWhoseLookupsStillFailIsAvoidedAgain`.
