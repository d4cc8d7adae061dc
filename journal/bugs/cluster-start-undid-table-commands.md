# A repeated `cluster start` undid table commands

**Found.** An independent test of the operator's tools saw a second start replace 5,000 confirmed rows with the source's 10, and
delete their files. It took a touched source, another path to it, an omitted `--cluster-by`, a name in another letter case, or a
table added from a directory below `--data`. A dropped table returned after one start without its source, and a failed start with
`--lookup-table NAME` removed the stored table of that name.

**Cause.** `LocalImport` protected only a table with appended or deleted rows. It looked up import records by exact spelling, and
removed every record and imported table that the current start did not name.

**Fix.** An import replaces a table only if its blobs are those of its import record. In a catalog that an import wrote, every
table command leaves a record without blobs, also for a name that was never imported. Names compare without letter case. A lookup
table hides an imported table but does not remove it, and is refused if a command stored the table.

Hashing relative paths was proposed and left out: it would import every table again after an upgrade, and another path now only
repeats an import. A start whose nodes fail after the import is not rolled back, because a coordinator may already have confirmed
a change. It leaves what a successful start would have imported.

**Cost.** After a table command, a changed source needs `table replace` or `table add`. So does a table that was converted from
stored format 3, whose conversion cannot be told from a replacement. The catalog of a local cluster keeps one short record for
each dropped name. The stored format is unchanged.

**Tests.** `LocalImportTest.noSourceUndoesATableCommand`, `aDroppedTableThatWasNeverImportedStaysDropped` and
`aLookupTableRemovesNoStoredTable`.
