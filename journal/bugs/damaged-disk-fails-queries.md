# One worker's damaged files failed queries

**Found** by an independent test that checked clients' histories under faults.

**Symptom.** With 4 KB overwritten in each of a worker's 200 files, an export failed with `DATA_CORRUPT`, although every file had an
intact replica.

**Cause.** Each attempt used the same worker and found another damaged file, and the third one failed the query. So did any
`DATA_UNAVAILABLE` after the first, even from a worker that had merely withdrawn its own copy.

**Fix.** After a damaged or missing copy, the stage avoids that worker, and an image that it was building gets another builder.
An avoided worker may still have to scan,
so attempts continue until the placement finds a file without a replica. Damage that no withdrawal removes, as in spill files, ends the
query after 256 further attempts, or after three that took over 16 s together.

**Cost.** None without a fault.

**Test.** `RetryPolicyTest.aWorkerWithADamagedOrMissingCopyIsAvoided` and `damagedCopiesFailAQueryOnceAFileHasNoReplica`,
and `DamagedBuilderTest`.
