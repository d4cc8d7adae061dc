# A repeated append was stored twice after a link became a copy

**Found by** an independent test of [the partition values behind links](link-targets-gave-no-partition-values.md). No release had this regression.

**Symptom.** `incoming/a -> day=2/batch/a` was appended, the link was replaced by a copy or the reverse, and the same command stored the rows again.

**Cause.** The directories behind a link are part of a file's name, and the names identify the request.

**Fix.** A tag also has three hashes: of the source path with the plain names and contents, of the columns for which each file has a directory,
and of the directories that no stored column hides. If the first is equal and the second differs, the request is a repeat where the third is
equal. Otherwise it is refused, because it may be a retry or a correction. At first an id sufficed, so an independent test had another day's files skipped under a reused one.

A link that leads to another value of the same columns, such as a daily `latest`, remains a new request. So does a copy that gives the files
another value of the same columns, as when `day=3/previous -> day=2` becomes a directory.

**Failed attempt.** Hashing only the table's partition columns refused a moved `latest` after the table had gained its column. `RowChangeTest` showed it.

**Cost.** A tag is 64 characters longer, and a worker's response has three more numbers for each file. A file whose name gets a directory is hashed
once more. A new append searches all tags. Warm appends of a 100 MB partition took 2.3 to 3.1 s before and 1.7 to 2.4 s after, five each on a shared
machine, so the cost is below the noise.

**Tests.** `LinkedAppendTest`. On separate processes, all three reported cases stored their row twice before, and none does now.
