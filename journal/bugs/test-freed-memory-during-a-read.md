# A test freed memory during a read

**Found** by one CI run on a heavily loaded machine.

**Symptom.** A test JVM aborted with glibc's "corrupted double-linked list" during `FailedWriteTest`.

**Cause.** The fault was in its neighbor `SpillFileTest`. When a frame is damaged, `SpillReader` throws while its read-ahead is still
running. The test then closed its `OperatorHarness`, which returned all memory to the C library at once. A late `pread` wrote a frame
over the list pointers of the freed block, and a later test died of it. The product is not affected: `Pipeline` frees an operator's
memory only after its I/O.

**Evidence.** A third of the I/O operations were delayed by up to 4 ms.

- With plain glibc, the fourth run of `SpillFileTest` in one JVM aborted with "unsorted double linked list corrupted".
- Of 12 JVMs that alternated the two classes, one crashed in `malloc_trim` during `FailedWriteTest`. The bad pointer was `0x20000000a`:
  bytes 8 to 15 of a frame of `SpillFileTest`, with 10 rows and 2 columns.
- An allocator that poisons and quarantines freed blocks found 7 such frames in them in 30 runs, and none in 90 runs after the fix.

The CI run left no core dump, so that it died of this very write is an inference.

**Fix.** `OperatorHarness.close` waits for its I/O threads, which covers every test that calls an operator without a `Pipeline`.

**Wrong guesses.**

- The sink of `FailedWriteTest` read freed memory, and was fixed first. It wrote none: the quarantine stayed intact in 8 runs of each version.
- An allocator with guard pages found nothing. It cannot: a system call that writes to a protected page returns `EFAULT` instead of raising
  a signal, and the failure of an abandoned read-ahead is ignored.
- A checking allocator in `LD_PRELOAD` at first saw no block of a `MemoryPool`, because the JDK's default lookup binds to the C library itself.

**The product.** With the delays, the quarantine and no reuse of pooled blocks, 67 test classes of the operators, joins, exchanges, spool,
workers and recovery showed no write after a free, overflow or double free.

**Test.** `OperatorHarnessTest`.
