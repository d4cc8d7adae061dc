# An append missed earlier loads of its source

**Found by** independent testing of the change (model-run) that [identifies sources](../source-identity.md), before its release.

| symptom | cause | fix |
| --- | --- | --- |
| After an upgrade from `e4b84e15`, the append of a Delta table was refused if a delete had affected its rows, or restored them if the table was empty. A repeated request id was refused too | A file's earlier key found only intact loads | Every search by content uses both keys |
| The next metadata file of an Iceberg table that `e4b84e15` had appended repeated rewritten rows | That release recorded only the text of `--data` | The files in the table's metadata log are names of the source too |
| `--new-files-only` restored the rows of an emptied table after its source's compaction | An empty table skipped the check for rewritten files | It does so only without that option |
| A copy with another ETag below a renamed partition directory was stored twice | The key of its last bytes had the column names | The key has the values, and the names match as for identical files |

The same test found that any `metadata/*.metadata.json` above an S3 prefix refused its load. Only a numbered file now marks an Iceberg table.

**Cost.** With one partition column, the history takes 270 bytes a file instead of 244 (`LoadHistoryBenchmark`, 200,000 files). An append of an
Iceberg table searches the history for each file of the metadata log, by default up to 100. That was not timed.

**Tests.** `SourceScannerTest.aDeletedFileAndItsRequestAreFoundByAnEarlierKey`; `SnapshotSourceTest.aCompactionRestoresDeletedRowsOnlyIfAllFilesCount`
and `aSnapshotThatWasRecordedOnlyByAnEarlierMetadataFileIsFound`; `S3LoadTest.aCopyWithAnotherEntityTagIsAmbiguousUnderAnotherPartitionColumn` and
`aMetadataFileWithoutAVersionMarksNoIcebergTable`.
