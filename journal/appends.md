# Appends, deletions and compaction

The only way to add a day was `table replace`. Every structure of a table version was also built whole: the manifest blob, the
coordinator's maps and split list, the cluster view, and each worker's file list with its zone maps.

## Cost that follows the change

| structure | now |
| --- | --- |
| Manifest | A header and content-addressed parts of up to 1,024 files, each with the union of its bounds |
| Coordinator's indexes | One for each part, shared by versions; a map by file id in 4,096 copy-on-write shards; splits created on request |
| Sample of splits | In each file's entry with its sampling rate, selected by a hash, and thinned as the table grows |
| Distinct counts | Merged from those of the table and the new files. Sketches would be more exact, but cannot subtract deleted rows |
| Workers' file lists | Groups of about 16 parts with relative split ids; a worker fetches only the groups that it lacks, and the view stays |

`AppendBenchmark`, one run, shared machine at a load average of 28:

| | 500 files | 1,000,000 files |
| --- | --- | --- |
| Whole manifest | 50 KB | 99 MB |
| Stored by one append | 54 KB | 61 KB |
| Revise, encode, decode and index; median (maximum) | 20 (44) ms | 21 (31) ms |

A request with 100,000 sales rows took 124 ms (median; maximum 337) on three workers in one process.

Two first attempts failed. Group boundaries at `hash % 16 == 0` have geometric sizes, and the first test placed 62,000 of
200,000 files again; local minima of the hashes are much more even. Decoded entries took 2.6 KB of heap each, more than a
coordinator's default heap holds for a million files. Interning within a part and compact collections brought that to 1.2 KB.

## Deleting by rewriting

Deletion vectors would make a scattered delete cheaper, but every scan, join index and cached aggregate would have to apply
them. The main job deletes and reloads whole days, which drops files by their bounds. So files stay immutable, and a partly
matching one is rewritten on a worker that holds it. Most rewriting happens before the change takes its turn to commit; after
a conflict it reads only the files that are new.

## The identity of a request

It must survive compaction and lapse with its rows. A list of request ids in the header would grow forever and could not lapse.
Ids in each entry lapse with the file, but after compaction a file has several requests, and a delete may remove only one of
them. Row ranges do not survive the sort by the clustering key. So a rewritten file has a hidden column with each row's request,
a few bits a row, and a rewrite lists the ids that remain.

File ids were hashes of name and content, so the same file appended under two request ids would have had one id twice.
Appended and rewritten files get a salted id.

## Compaction

Merging the newest small files of a table would move them over the network and put the hottest rows on one worker. Instead only
files with the same first worker are merged, four or more of one size tier. The price is up to three files for each tier and
worker. Files of `add` and `replace` are left alone, because their writer chose their boundaries, usually dates. The conversion of
stored format 3 is a rewrite of one file in the same rounds, newest first.

## Schemas

Types merge only where no value changes. Integers and DOUBLE meet whenever pandas has seen a missing value, so they merge if the
verified bounds are within 2^53. DECIMAL with DOUBLE, and DATE with TIMESTAMP, are conflicts.
