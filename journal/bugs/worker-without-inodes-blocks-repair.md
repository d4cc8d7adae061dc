# A worker without free inodes blocked a repair

**Found** by an independent test of the disk monitor.

**Symptom.** Some files of a lost worker kept one copy indefinitely, although two other workers had space.

**Cause.** Substitutes were chosen by their free bytes, and a failed copy changed nothing.

**Fix.** After a failed copy, `DiskMonitor` writes a file of one byte, and reports no available space until that succeeds. That tells a
local failure from one of the source. It does not detect a quota with space for that byte but not for the copy.

**Cost.** Such a worker gives up its vote, as a full one does.

**Test.** `DiskProbeTest.diskThatCannotCreateFilesHasNoAvailableBytes`.
