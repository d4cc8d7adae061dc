# Two links to one file stored its rows twice

**Found by** an independent test of the operator's tools.

**Symptom.** With `monday -> /export/day=3` and `latest -> /export/day=3` in the source, each row was stored twice.

**Cause.** A link was left out only if it led through another imported path.

**Fix.** Of the paths to one file, an import keeps one for each set of partition values. `day=1` and `day=2` may still lead to the same
file, because their rows differ. A repeat of an append that stored both links is recognized by its earlier file names.

**Cost.** Links no longer enlarge a dataset; hard links and copies do. A stored table keeps its duplicates until `table replace`.

**Tests.** `ImportValuesTest.twoLinksToOneFileCountOnceForEachPartition` and `anAppendOfLinksKnowsTheFileIdsOfAnEarlierBuild`.
