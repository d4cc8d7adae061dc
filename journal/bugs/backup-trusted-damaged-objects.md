# A backup succeeded over damaged objects

Independent testing of the operator's tools (model-run) truncated one `.index` object. The next `backup --keep 1` exited with 0, copied
nothing and deleted the earlier backup, and its restore failed. Any damage that kept an object's size had the same effect.

A backup accepted an existing data file or blob by its size, and an index by any size above 0.

It now reads every shared object through the code that a restore uses, and writes the damaged ones again. The workers read the files, and the
coordinator the blobs. [verified-backups.md](../verified-backups.md) has the options.

**Cost.** Each backup reads all its bytes from the location, at `--rate` for each worker.

**Test.** `BackupTest.replacesSharedObjectsWithAnyDamage`.
