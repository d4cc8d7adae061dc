# The loss of one worker failed a query with nested subqueries

**Found by** independent testing of distributed execution (model-run), which killed one of three workers during a query.

**Symptom.** A query of 4 s failed with `WORKER_LOST` after 71 s. Its join was three subqueries deep, and had a runtime filter.

**Cause.** Runtime filters, the build sides that they read, and stored `WITH` queries are images of the outermost plan, which alone can
build them again. A subquery that had yet to fetch one from the lost worker failed on each of its three builders. Every enclosing subquery
took that for a failure of its own builder, and tried three as well. The innermost could run 27 times, and its levels spent the query's
retry budget before the outermost plan saw the failure.

**Fix.** A subquery tries no other builder after the failure of an image that it needs, whatever that image is.

**Not done.** The subquery that reads the lost image still tries three builders, and repeats its own subqueries each time. To stop at
the first, it would have to know which image a worker could not fetch, also from a source that has restarted.

**Test.** `ImageDirectoryTest.enclosingSubqueriesDoNotRepeatTheBuildsOfAFailedImage`.
