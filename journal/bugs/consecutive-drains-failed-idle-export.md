# Consecutive drains failed a partly read export

**Found by** an independent test of the operator's tools. While a client was idle, it drained the workers of a file, deleted one of its rows, and
drained the workers that had received it. The export ended with `DATA_UNAVAILABLE`. The suspension of idle queries for a drain had introduced this.

**Cause.** A query released a drained worker after checking only the files that its own manifests assign to that worker. One copy elsewhere was
enough, although no drain copies a replaced file.

**Fix.** It checks the files that the worker holds, and a replaced file must keep its replica count.

**Cost.** After a delete or a compaction, a drain may wait for an earlier idle query, as in the previous release. The check reads all entries of
the query's tables. A first version checked every table, and an independent test found that an unrelated delete then blocked a drain.

**Test.** `WorkerChangeTest.anIdleQueryKeepsTheCopiesOfFilesThatOnlyItReads`.
