# A drain never committed while appends continued

**Found by** an independent test of the operator's tools, with 9,000 files and about one append a second. `add-worker` and the
repair of racks use the same loop.

**Cause.** Each attempt stored the whole manifest, which took longer than the time between two appends.

**Fix.** An attempt stores only the parts with moved files. After a conflict with a change of a table's rows, its moves are
committed part by part, like appends, so the next attempt has only the files that were appended since.

**Cost.** Such a table gets new versions, as it does by its appends. A drain that then fails may have moved some files. Between
coordinators, commits remain optimistic, with no bound on the attempts.

**Test.** `CommitSafetyTest.aDrainEndsAlthoughAnAppendPrecedesEachOfItsCommits`.
