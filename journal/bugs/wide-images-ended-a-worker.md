# Concurrent joins of a wide table ended a worker

**Found by** running large statements 24 at a time (model-run).

**How it showed.** After many joins of a table with 2,000 columns, a worker failed to start its 20,600th thread and exited. After a restart, the workers again failed to start threads.

**Cause.** Each column of an image is a section, and each load or deletion of a section started a thread. A starting worker loads all that were in use. Only their bytes limited the cached sections, of which a worker had 28,000.
Each also has up to two memory mappings, and Linux allows a process 65,530. Whether the threads or the mappings ended the process was not determined.

**Fix.** Loads run on 128 threads, and prefetches on as many others. A worker deletes unused sections beyond 8,192, and refuses a mapping of an image beyond 40,000, which is handled like a full disk.
A join whose build side has over 200 columns is partitioned, unless it has ten million probe rows.

**Cost.** The result of such a join is deferred, and its build side is not cached.

**Tests.** `LoadedSectionTest.loadsOfManySectionsShareThreads` and `unusedSectionsBeyondTheMaximumCountAreDeletedDespiteTheirRetention`, and `LargeStatementTest.wideBuildSideIsNotBroadcast`. The limit of mappings has no test.
