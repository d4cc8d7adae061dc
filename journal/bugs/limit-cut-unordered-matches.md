# A resumed aggregation over a limited join returned groups twice

An independent test of the core killed a worker while a client read `GROUP BY g LIMIT 200000` over a limited one-to-many join to a
subquery. In about one kill of five, the query ended as `SPOOLED` with some 870 groups twice.

The inner limit takes its rows in table order, and so counted as repeatable. It can cut the matches of one probe row, however, and those
come in the order of the subquery's image, which a new attempt builds in another order. Only images whose rows stream to the client were sorted.

The planner now also sorts an image whose matches a limit cuts below an aggregation, a sort or another subquery. `RepeatableValues` accepts
such a limit only with a sorted image. The cost is that sort; it was not measured.

The first version sorted no constant or ordered subquery, so an independent test of it found that limited joins to `VALUES`, a series or a top-N no longer
resumed. They are now sorted too (`aLimitedJoinToConstantOrOrderedRowsResumes`).

A satisfied limit still relies on the proof: its attempt may rightly omit spooled rows, so their absence cannot be an error.

`ResultSequencesTest.aLimitThatCutsTheMatchesOfASubqueryResumesFromASortedImage` shows the bug. The original case then passed 20 rounds.
