# A copied or renamed backup was restored as the latest

**Found by** independent testing of the backup fixes (model-run).

**Symptom.** After `cp backups/NAME backups/before-upgrade`, `cluster restore` restored that old backup and exited with 0.

**Cause.** The latest backup was the last object name, and letters sort after digits.

**Fix.** A root whose name does not begin with a time is ordered by the name inside it. `--list` still shows that inner name.

**Cost.** The default restore reads each such root.

**Test.** `BackupTest.aRenamedRootKeepsItsPositionForTheDefaultRestore`.
