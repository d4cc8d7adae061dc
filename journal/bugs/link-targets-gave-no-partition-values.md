# Appends through links stored NULL partition values, or their rows twice

**Found by** independent tests of [the fixes for nested links](nested-links-stored-wrong-partition.md).

**Symptom.** An append of `incoming` with `incoming/batch -> ../day=2/batch`, or of `a.parquet -> day=2/batch/a.parquet`, stored a NULL `day`.
`day=3/previous -> ../day=2` was no repeat of `day=2`.

**Cause.** Outer partitions were found once for the source, from the final targets of its links to directories. An overridden directory stayed
in the file names, which identify the request.

**Fix.** `LinkPartitions` applies one rule to each file of an append, so a directory entry gets the same additions however it is reached:
the links in its path are resolved one at a time, and a partition column without a value takes the first one that appears. The rule changes no
value that the file has. The added directories are then spelled as in the target with the same values, which makes both one request.

| layout | the row has |
| --- | --- |
| `in/batch -> day=2/batch`, `a -> day=2/batch/a` | Day 2 |
| `latest -> day=2 -> /disk` | Day 2; it was NULL |
| `day=3/a -> day=2/a`, an unchanged file of a snapshot | Day 3, also through `latest -> day=3` |
| `day=2/a -> blob` and `day=3/a -> blob`, as in git-annex, DVC and Hugging Face's cache | Days 2 and 3, also through links to those files or directories; one of those rows was lost |
| `day=3/previous -> day=2` as the source | Day 2, and is a repeat of `day=2` |
| The same link below the source, or followed by a plain directory | Day 3, as before |

The table of layouts showed a second mistake: with `in/latest -> day=3` and `day=3/a -> day=2/a`, an import of `in` stored day 2.

**Options that lost.** The real path alone has no values in a content-addressed store, and gives a snapshot's file the wrong day.
Refusing every disagreement would refuse those snapshots, which work. Using the target's file name would make a retry a new request after
a link is replaced by a copy, so a link with another file name remains another request.

**Measured** on separate processes: 23 of the 41 layouts gave other rows before, and none after. After an upgrade from `4458f3c`, no repeat of
a layout added a row. After one from the unreleased commit `fa81c964`, only that of the second mistake did, with its corrected day.

**Cost.** The coordinator lists the source twice, and resolves each file's path up to twice more. A source with such links is hashed once
for each subset of their columns. A tag has another separator, because earlier ones lack these directories: the repeat of an append that stored
NULL is refused without an id. Stored NULLs stay.

**Tests.** `LinkLayoutTest` with `link-layouts.csv`, and `LinkedAppendTest`.

**Later finding, not changed.** A tag of the unreleased commit `fa81c964` now counts as one without directories. Its request id, reused for identical
files below an outer partition directory, is therefore a repeat, as it is in `4458f3c`. Refusing that would also refuse the retry of a released version's append.
