# An Iceberg directory could load a version that was not current

**Found by** a model-run review of the documented exceptions, and independent testing of the connectors (model-run).

**Cause.** The file with the highest number counted as current, unless that number or 0 occurred twice.

**Fix.** A directory is also refused if its version hint names another file, or if another sequence of files is newer or has another
table UUID, as after a table was created or registered again. A Hadoop catalog's temporary `UUID.metadata.json` is no version.

**Cost.** One more read for each leftover of a failed commit, and for a hint.

**Uncommitted files.** With a Hadoop catalog the rename to `vN.metadata.json` is the commit, so the highest is certain. With any other, a
writer stores `NNNNN-UUID.metadata.json` and then swaps a pointer in the catalog, which changes nothing in the directory. So a writer
that ends between those steps leaves exactly the bytes of one that completes both. The only sound rule refuses all such directories.
It was first rejected, because it ends `table sync` for every table of Glue, Hive or a SQL catalog. It is now the default, and
`iceberg.guess_version` restores the guess. That is a setting and not an option of the command, so that periodic synchronizations need no reload.

**Three later finds,** by independent testing with public bug reports (model-run):

- The end of another sequence was found by counting the files of each number, which missed a sequence that ends directly below the
  other's first number: `v1`, `v2`, and then `00000-UUID` after a registration. `table sync` printed "Nothing changed". Now every
  file is either read or in the metadata log of one that was read. With the default log, that costs one read for each 100 files.
- A version had at most 18 digits, and Snowflake's nanoseconds have 19. The guard for S3 therefore let the `data` directory load with
  its deleted rows. A version now has any length, and a metadata file without one is recognized by its content.
- With `snapshot-loading-mode=refs`, the REST client requested the snapshots after it was closed, so `table sync` failed.

**Tests.** `IcebergMetadataTest` and `IcebergCatalogTest`.
