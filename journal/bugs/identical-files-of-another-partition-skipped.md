# Identical files of another partition were skipped as a repeat

**Found by** an independent test of the operator's tools, from the code; reproduced on separate processes.

**Symptom.** After an append of `staging/batch`, the same files in `day=6/batch` and `day=7/batch` gave "Nothing changed", and those days had no rows.

**Cause.** A request is also hashed without its outer partition directories, because they may have given no value at an earlier attempt. That
hash is also the one of identical files from a path without those directories.

**Fix.** A tag now has a hash of each `column=value` directory of the source path. Another naming than the current one matches only a tag
that has each directory which gives this request a value. Hashing all directories into the request id was rejected: a retry from
`attempt=2/batch` would be stored twice.

**Limit.** The tags of earlier releases have no directories, and their repeats must still be recognized, so the two cases cannot be told apart
there. Both [were later refused](ambiguous-repeats-of-earlier-releases.md).

**Cost.** One byte in each tag, and about 33 for each such directory.

**Tests.** `RowChangeTest.identicalFilesBelowAnotherOuterPartitionAreNoRepeat` and `anAppendIsRecognizedAfterItsOuterDirectoryHasBecomeAPartition`.
