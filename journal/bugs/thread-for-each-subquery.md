# Each subquery took a thread

An independent stress test submitted 40 queries with 50 scalar subqueries each, and the coordinator had 1,697 threads. `BuildRunner`
started a thread for each build, which then waited for the permit to run.

A build now takes a start permit first, as a query does, and releases it when its first attempt may run. It cannot use the queue of
queries, nor one queue for all builds: the holders of all permits could then wait for nested builds that get none. Each height of
nesting therefore has its own queue, and a build waits only for lower ones.

While 64 builds of one height wait for a missing image, further ones of that height may wait too. The time was not measured.
`CoordinatorLimitsTest.waitingSubqueriesHaveNoThread` shows the bug.
