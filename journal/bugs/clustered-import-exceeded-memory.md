# A clustered import expanded dictionary strings without a limit

An independent test of the operator's tools imported a file of 0.4 MB, with 250,000 rows of 50 strings of 8 KB, with `--cluster-by`. The
coordinator grew to 2,202 MB with a `node.memory` of 1 GB. A worker did the same when it converted that table from stored format 3.

Both copied a whole split before they tested their limit, and a copy expands the dictionary. They now copy at most 64 MB at a time; the
coordinator's peak is 583 MB. A sorted conversion always reserves a whole run, because the file's size does not bound it.

**Cost.** At most eight clustered files are converted at once on a default coordinator, and four on a worker, however small they are.

**Test.** `SegmentWriterTest.aSplitOfDictionaryStringsIsSortedInBoundedRuns`.
