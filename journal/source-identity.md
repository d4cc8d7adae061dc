# Source identity

## Problem

The [load history](load-history.md) knew a file by its content hash, and an Iceberg or Delta source by the text of `--data`. Whatever it
did not recognize counted as new. So appends exited with 0 and [stored rows again](bugs/repeated-append-stored-rows-again.md), and a
synchronization [kept replaced rows](bugs/sync-kept-rows-that-the-source-had-replaced.md). Now a file is new only if nothing connects it
with a load, and an append that cannot tell refuses.

## Files

| case | options | choice |
| --- | --- | --- |
| Other content at a loaded path | Load it; replace the earlier rows; refuse | Refuse. It may be a correction, a grown file or the next day's, and the table does not know which rows are the earlier ones. `--new-files-only` refuses it too, because [skipping lost rows](bugs/append-skipped-files-that-it-never-loaded.md) |
| A Parquet object with another ETag | Hash every object; compare the footer; compare the last 64 KB | Hash every object, although that downloads it twice. The last 64 KB were a wrong guess, because they may hold only the schema. So were the footer and 32 KB before it, because [a corrected value changes neither](bugs/objects-with-equal-tails-counted-as-copies.md) |
| A deleted file | Always skip; always refuse; refuse beside loaded files | The last, because deleting a day and appending its directory again is the usual reload. A source of deleted and new files alone still counts as one |
| A renamed partition directory | Store each rename; match values under other names | The latter, which also covers earlier renames. It misses two columns that swap their names |
| A new request id without a new file | Refuse; change nothing; append all files | Unchanged: it appends all, with a warning. The id is the option that says "this is no repeat", and a job that polls has `--new-files-only` |

Only the chosen options were built. The first version of the path index refused five layouts of `link-layouts.csv`, in which one unchanged
file gets other partition values through a link. A load at the same path now counts only if the source no longer has its content. That also
lets workers have different files at one path.

## Tables

Resolving every location would have fixed links, but not a moved table, or the catalog beside its directory. A file's key now has the table
id, its path below the table's root, and what the table recorded when it added the file. A snapshot is recorded under its name, its resolved
root and its id, and any of them finds it.

## Upgrade

Everything is a further item of the history's trie, or an ignorable field of a message, so the previous release reads it all and no cluster
version is needed. An item does not name its index, so the paths of earlier loads are found by a scan for their shape. The first version indexed
all of them in one commit, which at two million files would hold them and nearly all blobs on the heap. Each load now indexes 100,000, and
appends scan until that is complete. Earlier loads have no hash of their bytes, so a copy of one with another ETag at another key is new.

A state directory was opened by `e4b84e15` and by this change in turn, twice each, with appends and synchronizations of a directory, a Delta
and an Iceberg table. No row was lost or repeated. This change refused changed files that `e4b84e15` had loaded, and synchronized only the new
files. After this change had loaded a snapshot, `e4b84e15` synchronized the whole table, and refused to append it. That trial had no request id, and with one it [stored rows twice](bugs/earlier-release-repeated-snapshot-files.md).

## Cost

On four cores of a shared machine. `LoadHistoryBenchmark`, one run each, medians of 41:

| files in the history | bytes for each, before and after | append of 1 file | append of 2,400 files |
| --- | --- | --- | --- |
| 200,000 | 188, 244 | 1.5 ms, 3.1 ms | 156 ms, 405 ms |
| 2,000,000 | 189, 247 | 3.8 ms, 7.6 ms | 823 ms, 1,922 ms |

Each of the two new indexes reads the blobs once more. Whole commands with two workers, three alternating runs:

| command | `e4b84e15` | this change |
| --- | --- | --- |
| `add` of 10 million rows | 5.4 to 6.4 s | 5.8 to 6.3 s |
| `add` of 2,000 files | 33 to 46 s | 35 to 37 s |
| One late file among them | 1.1 to 1.8 s | 0.9 to 1.4 s |
