# An append of an earlier release was stored again after a drain

**Found by** an independent test of the operator's tools.

**Symptom.** `72eaf68` confirmed an `--on-workers` append without `--request-id`. Its repeat after an upgrade and a drain stored 40,000
of its 60,000 rows again. With `--replace-where`, it removed the 20,000 rows of the drained worker. A `--request-id` of that release
that was reused with other files was skipped as a repeat.

**Cause.** A tag of `72eaf68` is one hash: of all source files, or of the id. It says nothing about a subset of the files, or an id's content.

**Fix.** Where the tag does not decide, the rows do. `RowSample` hashes up to 64 rows in each of 16 splits of each source, and `RowSearch`
has the workers look for them among the rows with such tags.

| request | outcome |
| --- | --- |
| `--on-workers` without an id, while a worker is drained | Refused if any sampled row is stored |
| The same with `--replace-where` | Refused if all are, because a correction keeps most rows |
| An id of `72eaf68` | Refused if none is stored under that id |

Equal rows do not prove a repeat, so the first two are refused and not skipped. A new `--request-id` appends them.

**Options that lost.** File names, row counts and ids do not survive a compaction. Bounds alone would refuse every backfill within
the range of a merged file.

**Limits.** The stored data cannot tell a deleted row from one that was never appended. So an id that is reused with some of its rows and
new ones is a repeat, as in `72eaf68`, and a repeat with `--replace-where` after a delete and a drain is a correction. Both
[were later refused](ambiguous-repeats-of-earlier-releases.md).

**Cost.** One more request type, and one more field in a worker's response to an import. Only tables with such tags pay: each source
reads 16 splits again, and those requests read the tagged files whose bounds admit the sample; not measured. They fail while such a file
has no live copy. A new append that shares rows with those files may need a `--request-id`.

**Test.** `LegacyAppendTest`, on files that `72eaf68` appended and merged.
