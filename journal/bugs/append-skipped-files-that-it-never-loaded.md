# An append skipped files that it had never loaded

**Found by** independent testing of the change (model-run), before its release. `--new-files-only` exited with 0 and lost the rows.

| symptom | cause | fix |
| --- | --- | --- |
| Of four daily pandas files with 250 columns and one size, only the first was loaded | Files with the same last 64 KB counted as copies, and those had only the schema | The hash covers the footer and at least 32 KB before it. Two local files are compared only by all their bytes |
| A new file with the name of a loaded one was skipped | A changed file was ambiguous in the same way as a copy | It is refused unless its content was loaded |

**Cost.** An object with a footer above 32 KB takes a second request, as one above 64 KB did before. A job with `--new-files-only` stops at a
changed file until that is loaded or removed. The same holds for a Parquet object that `e4b84e15` loaded and that has a new ETag.

**Tests.** `S3LoadTest.objectsWhoseFootersDifferOnlyBeforeTheLast64KilobytesAreNoCopies` and `localFilesWithEqualTailsAreNoCopies`;
`LoadHistoryTest.anAppendLoadsOnlyTheNewFilesOfADirectory`.
