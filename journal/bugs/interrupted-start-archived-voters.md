# An interrupted `cluster start` with more workers could not be repeated

An independent test of the [fix for leftover directories](leftover-directory-undid-restore.md) killed `cluster start` after it had written the
catalogs of new workers, but before it had listed them in `cluster.json`. The next start archived those catalogs as leftovers, and was then
refused because most voters had none.

A directory now also stays if the catalog of a listed node names it as a voter. A restored catalog names no later worker.
`OfflineCatalogTest.aStartThatEndedBeforeItListedItsNewVotersCanBeRepeated` shows it.
