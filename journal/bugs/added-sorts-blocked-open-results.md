# Added sorts blocked a client that read several results in turn

**Found by** an independent test of [the sorts that make unordered results resumable](unordered-results-did-not-resume.md). Of five partly read window joins, one
had no page after 55 s.

**Cause.** A partly read sort keeps its whole result in the workers' spill space. Each fitted alone, so none took the
[plan without those sorts](added-sort-failed-streamed-results.md).

**Fix.** A query with such a sort that has been rejected for over a second, and has delivered no row, runs that plan.

**Cost.** That result may not resume after a worker's loss.

**Test.** `SmallWorkerMemoryTest.unorderedWindowsCanBeReadInTurn`.
