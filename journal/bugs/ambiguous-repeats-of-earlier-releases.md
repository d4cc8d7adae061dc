# Ambiguous repeats of earlier releases were skipped or applied

**Found by** the authors of the fixes for [drains](earlier-append-repeated-after-drain.md) and for
[identical files](identical-files-of-another-partition-skipped.md), who left three expected failures.

**Cause.** The tags of earlier releases fit both a repeat and a different request, and the code guessed.

**Fix.** Such a request is refused. The message says that it, or an identical one, was already appended, and that a new `--request-id` applies it.

| symptom | now |
| --- | --- |
| An id of `72eaf68` with some of its rows and new ones was skipped | It is a repeat only if the sum of all row hashes is the same for the source and for the rows under that id |
| `--on-workers --replace-where` without an id was applied again after a delete and a drain | It is refused if any sampled row is stored, as without a predicate |
| Identical files of another partition were skipped if an earlier release had stored them without that value | Without an id, it is refused if the matching names omit a value. A directory that a stored column hides does not count |

Requiring every sampled row instead of the sum would miss one corrected row among a million. On separate processes, the sum refused that.

**Cost.** Some true repeats now fail without a change, where they succeeded without one: an id of `72eaf68` after a delete or a drain, or with
a hidden file or a second link that is no longer read; and files without an id that now get a partition value. While a worker is drained, an
`--on-workers` correction that keeps rows of `72eaf68` needs an id. The repeat of one of its ids reads all rows on both sides: 5.0 s instead
of 3.1 s for a million rows of 15 columns, in one run each on three shared cores. There is one more request type.

**What remains.** An `--on-workers` append of `72eaf68` without an id is applied again after a drain, if the sampled rows of the other workers
were all deleted. Its tag is one hash over the ids of all source files, and those of the drained worker are stored nowhere, so the tag cannot
be tested against the remaining files. Once their rows are deleted, nothing else in the table derives from them. The request then has the same
evidence as any new append. The only sound rule would refuse every `--on-workers` append without an id for as long as a worker is drained and
a row of `72eaf68` remains, which would stop ordinary loads. This is an analysis; that rule was not implemented.

**Tests.** `LegacyAppendTest`, with an expected failure for the remaining case, and
`UpgradeTest.filesThatWereAppendedWithoutTheirPartitionValuesNeedARequestId`. Three tests expected the other side of an ambiguity, and now
expect the refusal: a correction that keeps rows, an id after a delete, and two cases of `anAppendOfThePreviousReleaseIsRecognized`.
