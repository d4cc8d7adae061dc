# An import of many wide files ended its worker

**Found** by an independent test of the disk monitor and the heap limits.

**Symptom.** `table add --on-workers` of 4,000 files with 500 text columns ended the worker with `OutOfMemoryError`.

**Cause.** The worker built the statistics of all files and their encoding before the transport checked its limit of 64 MB.

**Fix.** It first measures one file's statistics at a time, and refuses the import with the number of files that fit. A limit on files
times columns would come before the conversion, but would refuse imports of numbers that succeed.

**Cost.** The statistics are computed twice; not measured. Such a directory needs several appends, or an import by the coordinator.

**Test.** `WideTableTest.refusesWorkerImportWhoseStatisticsExceedMessageLimit`.
