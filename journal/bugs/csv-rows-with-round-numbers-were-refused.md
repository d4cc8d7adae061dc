# Ordinary CSV files without a header were refused

**Found by** independent testing of recent fixes (model-run), before any release. Files that start with `1,Alice,30,50000`, `1,2,4` or `Otley,Town,13668` needed `header=false`.

**Cause.** [The rule for percentiles](csv-header-of-percentiles-was-loaded.md) took any three rising round numbers for names, and a first id of 1 is one. `Town` and
similar words had become usual names of columns, although they were needed only as values below `City`.

**Fix.** Such a header starts with a label, and three numbers suffice only if they are percentiles. The words count only as values.

**Cost.** The headers `1,2,4,8` and `Size,10,20,50` load as rows, as in `e4b84e15`.

**Test.** `CsvLoadTest.aFirstLineLikeTheOthersIsARow`.
