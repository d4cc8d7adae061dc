# The load history

## Problem

An append was identified by one hash of its files' names and contents and its predicate, stored as a tag on its data files, with an index for
each row after a compaction. Black-box cases showed appends that exited with 0 and lost or duplicated rows:

- A directory that gained a late file had a new hash, so its earlier files were stored again.
- A reload after a correction had an old hash, so it was skipped.
- An identical file of another directory was skipped.

Earlier fixes had added alternative names for each file, and comparisons of sampled rows. The unit of identity was wrong: users think in files, not in requests.

[Source identity](source-identity.md) later made changed and deleted files ambiguous, and has the current sizes and times.

## Identity

| option | result |
| --- | --- |
| Only request ids | Simplest, but a job that is run again without an id would store its rows twice |
| A source index for each row | Exact, but every rewrite and shuffle must carry a hidden column |
| Source numbers for each data file (chosen) | A superset is always safe, so the set can be bounded (64 gaps) and any rewrite only takes a union. The price is ambiguity after a delete in a shared data file |

The first two were not built. Numbers are assigned at the commit, because consecutive ones form ranges; random ones would have let appends skip
the rebase, but the set of deleted sources would grow with every load. A delete only adds the lineages of the files that lost rows to that set.
A source outside it is intact, which needs no look at the manifest. One inside it is gone if no data file's lineage has it, and otherwise ambiguous.

A new request id had to serve two uses: the documented way to append the same files twice, and the way out of an ambiguous file in a growing
directory. Loading everything would duplicate that directory, and skipping loaded files would silently end the first use. So it loads the new
and the ambiguous files, and all files only if there are none. A job that polls with fresh ids needs `--new-files-only`.

## Storage

A list in the manifest's header would be rewritten by each commit (378 MB at two million files). A plain copy-on-write trie rewrites one leaf
for each file, which for a day's 2,400 files is nearly all of it. Sorted runs need an occasional merge of everything. These three were
estimated only. The buffered trie was built, and measured with `LoadHistoryBenchmark` (three cores of a shared machine, blobs in memory but
verified, medians of 41):

| files in the history | blobs | 1 file | 2,400 files | written for 2,400 |
| --- | --- | --- | --- | --- |
| 1,000, growing to 100,000 | 5 | 0.9 ms | 108 ms | 2.1 MB |
| 200,000 | 261 | 1.3 ms | 151 ms | 2.7 MB |
| 2,000,000 | 1,353 | 2.9 ms | 882 ms | 4.8 MB |

The large append reads nearly every blob twice, once for each index. That is small beside converting 2,400 files; Bloom filters would avoid it.

Hashing every file of a large directory again would cost what the table holds, so a second index maps a hash of the path and the inode's status
to the source number. It includes the change time, which a program cannot set, and is left out for a file that changed within the clock's resolution.

Whole commands, with 0.7 s of JVM start, on two workers and three cores, the two builds alternating, before the distributed writer:

| command | 64e145e1 | with the history |
| --- | --- | --- |
| Append of 100,000 rows, after the first | 0.81 to 0.94 s | 0.81 to 1.02 s |
| `add` of 294 MB | 2.32 to 2.68 s | 2.56 to 2.68 s |
| Repeat of 294 MB | 0.98 to 1.01 s | 0.75 to 0.78 s |
| Repeat of 3,000 files | 1.50 to 1.56 s | 0.86 to 0.88 s |
| One late file among 3,000 | Duplicates them | 0.90 to 0.96 s |

A new file is hashed twice, when it is selected and when it is opened, so that the history never names content that was not stored.

## Earlier releases

Their tags prove only that a set of names and contents was appended. Refusing every file whose bounds overlap earlier rows is sound, but would
refuse every later append to a table without a time column. Accepting everything else would duplicate a growing directory. The modification time
separates the two: an older file is tested for overlap, and a newer one only for an exact match.

## Mistakes

- Assigning each file of a shared directory to one worker made a load fail when that worker died, which a fault test caught. The load now repeats with another copy.
- A used request id was a repeat unless its rows were known to be all gone. After a compaction that is rarely known, so the fault audit saw a reload of
  deleted rows exit with 0. It is now ambiguous, like a file. The price is a refusal of an intact repeat after a delete in a shared data file, which only a
  source index for each row would avoid. The audit accepts that refusal only if rows of the table were deleted since the append.
- A repeat first ended with an empty revision that committed nothing, so an abandoned `drop` could still commit after it. An empty revision must fence.
- Partition values through symbolic links took 520 lines, mostly to keep file ids stable. With resolved paths as the identity, one rule remains. It changes
  four of the 41 layouts in `link-layouts.csv`: three with links from one partition into another, and two links to one file, which now count once.
- The modification time alone was not enough for earlier releases: a copied or touched file of a compacted append was stored twice. A newer file that
  overlaps now has up to 64 rows searched in the overlapping data files. Refusing every file within their bounds was rejected, as it would refuse all
  later appends to a table without a time column. The search misses only a file whose sampled rows were all deleted.

## Costs, and tables without a history

The history takes about 190 bytes for each file on the disks of the coordinators and the voters, and no heap between loads. With
two million files in it, the lookups and the update took 3 ms for an append of one file, and 0.9 s for one of 2,400
(`LoadHistoryBenchmark`: medians of 41, without disk I/O, on three cores of a shared machine).

Stored formats 3 and 4 recorded no source files. For a table that was converted from them, an append first guessed whether it had a
file: by content ids, row counts and bounds, by 64 sampled rows, and finally by the hashes of all rows. That took about 600 lines and
had at least six bugs, each of which skipped or repeated a file. Now every unrecorded file needs a `--request-id` until the table is
replaced. Trusting files that were modified after the conversion was rejected, because a copy of a loaded file is one of them.

Each data file has a `Lineage`, a superset of the source numbers with rows in it. A rewrite takes the union of its inputs, and a
delete adds the lineages of the files that lost rows to the history. So a source is intact, gone, or ambiguous. A column in which
an earlier release stored a number outside its type is widened to hold it, up to 38 digits.
