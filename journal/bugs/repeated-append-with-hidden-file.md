# An append with a hidden file was stored again after an upgrade

**Found by** an independent test of upgrades, once. It repeats on every run.

**Symptom.** 72eaf68 appended a directory with `a.parquet` and `_tmp_x=1.parquet`. After the upgrade, the same command stored the rows of
`a.parquet` again.

**Cause.** An append is identified by its set of files. 72eaf68 read files whose names start with `_` and contain `=`; later releases skip them.

**Fix.** For a table that has appends of 72eaf68, the identity is also computed from that release's list of files, on the coordinator and
with `--on-workers`. The two releases' lists differ in nothing else.

**Cost.** An append to such a table lists its source twice, and hashes it again if it has such a file.

**Test.** `UpgradeTest.anAppendThatIncludedAHiddenFileIsRecognized`, on directories that 72eaf68 wrote.
