# `cluster start` removed the `cluster_by` of `ALTER TABLE`

Independent testing of the operator's tools (model-run) sorted an imported table, and restarted with more workers. A filter then scanned 2.7 MB
instead of 0.5 MB. A changed source had the same effect.

The repeated import passed an empty clustering key when there was no `--cluster-by`, although it inherited every other property.

It now inherits the key too, unless `--cluster-by` is new, was removed, or is given with a changed source. The fingerprint of the last import
tells these cases apart. Counting `ALTER TABLE SET` as a table command was rejected: the table would no longer follow its source or spread over new workers.

**Cost.** If the option is removed and the source changes at the same start, the key stays.

**Test.** `ImportLayoutTest.anImportKeepsTheClusteringKeyUnlessItsOptionChanges`.
