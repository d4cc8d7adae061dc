# An Iceberg directory could load a version that was not current

**Found by** a model-run review of the documented exceptions, and independent testing of the connectors (model-run).

**Cause.** The file with the highest number counted as current, unless that number or 0 occurred twice.

**Fix.** A directory is also refused if its version hint names another file, or if another sequence of files is newer or has another
table UUID, as after a table was created or registered again. A Hadoop catalog's temporary `UUID.metadata.json` is no version.

**Cost.** One more read for each leftover of a failed commit, and for a hint.

**What remains.** With a Hadoop catalog the rename to `vN.metadata.json` is the commit, so the highest is certain. With any other, a
writer stores `NNNNN-UUID.metadata.json` and then swaps a pointer in the catalog, which changes nothing in the directory. So a writer
that ends between those steps leaves exactly the bytes of one that completes both, and no reader of the directory can tell them apart.
The only sound rule refuses all such directories. That would end `table sync` for every table of Glue, Hive or a SQL catalog, because
a metadata file never advances, so it was rejected. The next commit repeats the number, and the directory is then refused until the one after.

**Tests.** `IcebergMetadataTest`, with an expected failure for the interrupted commit.
