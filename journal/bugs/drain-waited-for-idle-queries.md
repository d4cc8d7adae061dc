# A drain waited for idle queries

**Found** while [the suspension of sorts](idle-sorts-blocked-large-queries.md) was designed. With a partly read sort and a partly read scan,
`cluster drain --timeout 25s` failed.

**Cause.** Only a shortage of memory suspended a query, and the table snapshot of a suspended one still counted as a use of every worker.

**Fix.** A drain suspends an idle query that can resume, if other workers hold every file of its snapshot. The snapshot then releases the drained
worker. The same drain took 3.5 s, and both results were complete afterwards.

**Cost.** Those queries run again. A drain still waits for a partly read result that cannot be recomputed, because it promises to interrupt none.

**Test.** `IdleSortTest.aDrainDoesNotWaitForAnIdleSort`.
