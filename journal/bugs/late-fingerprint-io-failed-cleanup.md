# Late I/O of a fingerprint log failed a test's cleanup

**Found by** a run of the unit tests under load: JUnit could not delete a temporary directory of `FingerprintLogTest`.

**Cause.** `reservedSpaceSufficesWhenNoFileCanBeCreated` ended by starting a reservation, which recreated `spill` after JUnit had deleted it.
That recurred once in 400 repetitions. The log also created its file in a task that no failed write waited for, which allowed the same
race in the other tests; that one was found by reading.

**Fix.** The test waits for the reservation and asserts its failure. The write that needs the file creates it. `close` still does not wait,
because the disk may be stalled.

**Cost.** None expected; not measured.

**Test.** That test and `aLogThatFitsNowhereReleasesItsHeap` each passed 2,000 repetitions.
