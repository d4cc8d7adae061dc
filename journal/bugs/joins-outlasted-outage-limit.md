# Joins outlasted the outage limit in a partition

An independent test of the core cut two workers off from the other two. Joins without images failed only after 62 to over 114 s.

Each of a query's four attempts tried three builders, and first waited for other queries' builds, whose failures it ignored. A build that
loses a worker after more than 2 s now reports that to every query that waits for it. A query that has failed once also checks every second,
while it waits for an image or a permit, whether the responsive workers suffice, and fails when they have not for 19 s. A plain deadline
would have failed queries that only wait for a large image. The same joins now fail after 19 to 25 s. There is no cost without a failure.

`RetryPolicyTest.aWaitDuringAnOutageEndsOnlyIfTheStageCannotRun` shows the timer.
