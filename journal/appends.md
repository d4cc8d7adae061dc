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

## The classes of a table change at `a0f03ee6`

The catalog is a map of named entries, replicated by Raft (`consensus`). A change logs `Begin` before it stores a file, and then
one `Commit` of all its entries, which every voter validates against the writes since the version that it read. Coordinators
receive only the changed entries. `table/transaction` decodes them by `EntryKind`, so a new kind of object needs no change to the
log. `table/migration` reads the earlier stored formats. Nothing else writes the catalog: `cluster start` is a client of the
running cluster.

`table/load` decides what a command loads. `SourceScanner` lists and hashes files on the node that has them, `AppendPlanner`
compares them with the table's `LoadHistory`, and a `SourceWriter` stores the selected ones. The commit gives each a *source
number*, and plans again if the table has changed. Each data file has a `Lineage`, a superset of the numbers with rows in it; a
rewrite takes the union of its inputs, and a delete adds the lineages of the files that lost rows to the history. So a source is
intact, gone, or ambiguous. The history is a buffered trie of blobs beside the manifest, which only loads read.

A [write](../docs/writes.md) is cut into units (`DistributedWrite`), each a plan that ends in `TableWrite`. Its source is a query,
stored files (`FileScan`) or byte ranges of external files (`ExternalScan`, behind `ExternalStore`). Writers store files under
random ids and emit descriptors. The coordinator replicates the files of each unit's one successful attempt, and commits them all
in one catalog change; the garbage collector deletes the rest. `sql/write` plans the statements, `table/write` the units, and
`coordinator/write` runs them on the engine.

A SQL statement stores its files and leaves an `Operation`, a function from the tables to a catalog update, in its session's
`WriteTransaction`. Later statements read a `CatalogDraft`: the latest tables with those operations applied, pinned like any
proposed version. The commit applies them once more, and each throws if what it relies on has changed. A statement without a
session is a transaction of one operation. `Definitions` has the rules for schemas, views and names. `RowChangePlanner` selects rows by a
filter or by [row ids](row-ids.md). See
[the journal](transactions.md).

`table/backup` pins one catalog version and writes its entries as text, whatever their kind. The workers copy the files, which are
named by their content. A restore places them anew, and is one change. `ClusterVersions` is the range of protocols and formats
that a build supports, and `ClusterUpgrade` keeps the cluster's version in the catalog.
