# A path with two links got the first link's partition value, and was stored twice

**Found by** an independent test of [the fix for links to outer partitions](link-to-outer-partition-stored-twice.md), which caused it.

**Symptom.** With `latest -> day=3` and `day=3/previous -> ../day=2`, an append of `latest/previous/batch` stored day 3, and
`latest/previous` was no repeat of `day=2`. Two gaps were older: `region=eu/latest/batch` was no repeat of its target
`day=3/region=eu/batch`, and a link to one file below `day=3/late` stored a NULL.

**Cause.** `PartitionPaths.expandLinks` kept the first value of each column, put a target's directories after those of the path, and
ignored links to files.

**Fix.** A link whose values conflict with those of earlier links replaces them. The directories have the target's order.
An outer directory that the path names itself still takes precedence: another value would rename files that releases have appended.

**Failed attempt.** Following links to files as well stored `day=3/a.parquet` and `latest/a.parquet` twice, as an independent test showed. That part was
undone.

**Cost.** None was seen.

**What remained.** [The links](link-targets-gave-no-partition-values.md) and [the id](moved-partition-skipped-as-repeat.md) were fixed later.

| case | what a fix needs |
| --- | --- |
| With `incoming/batch -> ../day=2/batch`, an append of `incoming` stores a NULL | Outer partitions, earlier namings and tags for each file instead of each source |
| `day=3/previous` stores day 2, but is no repeat of `day=2` | File names without the overridden directory, and the present ones as an earlier naming |
| An id of `72eaf68` is a repeat after some of its files moved to another partition | Partition values in the checksum, although that release stored some as NULL. Bounds do not suffice for merged files |

**Tests.** `LinkedAppendTest`, and `LegacyAppendTest` for the last row.
