# The files of a large sorted export were in random order

**Found by** independent testing of the connectors (model-run), with a sorted scan of 3 million rows.

**Cause.** The planner recognized a sorted result only by its merge. A sort by ranges got one writer for each range, with a random name.

**Fix.** One task writes every plan whose order matters. Naming the files by their range would keep the writers parallel, but workers
of the previous release would still choose random names during an upgrade; it was not built.

**Cost.** A sorted export of 10 million rows of two integers took 4.5 to 5.7 s instead of 2.7 to 3.9 s: the second export of each of three
alternating runs, with two workers and SeaweedFS on four cores of a shared machine. The gap grows with the workers, which no longer encode in parallel.

**Test.** `UrlCopyTest.theFilesOfALargeSortedExportSortInTheOrderOfTheirRows`.
