# A repeated append stored rows again

**Found by** independent testing of the connectors and of everyday use (model-run), and a model-run review of the documented exceptions.

| symptom | cause | fix |
| --- | --- | --- |
| An Iceberg or Delta source was appended twice with a final slash, through a link, by its next metadata file, or with `--new-files-only` and a new id | The source was the text of `--data`, and an id omitted the check | A source is its table id and its resolved location, and its files have keys relative to it |
| A changed file, or an object with a new ETag, was added to its earlier rows | The history was indexed by content alone | An index by path, and one by the last bytes, make it ambiguous |
| A directory's append restored the rows of a deleted file | A deleted file counted as new | It is ambiguous beside loaded files, and `--new-files-only` skips it |
| After `RENAME COLUMN`, renamed partition directories were loaded again | Partition values matched only under the same name | A value also matches under a name that the other side lacks |

**Cost.** A job that overwrites one file with new rows needs a new `--request-id` each time, and one that keeps deleted files in its
directory needs `--new-files-only`. [Source identity](../source-identity.md) has the options and the times.

**Tests.** `LoadHistoryTest`, `LoadModelTest`, `SnapshotSourceTest.anAppendRecognizesItsSourceUnderAnyName`,
`S3LoadTest.anObjectThatIsUploadedAgainWithAnotherEntityTagIsAmbiguous` and `theLoadHistoryFollowsARenamedPartitionColumn`.
