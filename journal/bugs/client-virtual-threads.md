# The recording client hung on virtual threads

**Found by** an independent audit, whose `bench faults` run with Flight SQL never ended.

**Cause.** In its thread dump, 15 of 16 carrier threads were pinned in class loading. They waited for a lock of the JDK's cleaner that
unmounted virtual threads were queued for too. Nodes had [stopped using virtual threads](../worker-isolation.md) for that reason, but the
benchmarks, the shell and the Java client were exempt from the rule.

**Fix.** All of them use the cached platform threads of `BlockingTasks`.

**Cost.** A load generator has a platform thread for each open query, about 600 in `steady`.

**Test.** `ArchitectureTest.NO_CLASS_USES_VIRTUAL_THREADS`, which found 11 uses before the fix. The deadlock itself depends on timing, and
was not reproduced on demand.
