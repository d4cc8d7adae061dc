# The load generator exhausted the machine's process ids

**Found by** independent testing of limits (model-run).

**How it showed.** `bench steady` at 6,000 dashboards a second started over 30,000 threads, and no other program of the machine could start a process.

**Cause.** `MixRunner` started a thread for each arriving query, which lived until its answer or timeout. In overload that is the rate times the timeout. Each dashboard service
also had a thread, 3,000 at that rate. The threads that close queries and those of `--a1-multiplier` had no bound either, and `--client-scale 50` meant 29,500 clients.

**Fix.** One thread schedules all services, with the same arrivals for a seed as before. At most 2,000 dashboards and 1,000 additional analysts' queries are open. A further arrival is recorded as
unsent, with an infinite time, and delays no later one. Waiting for a thread would have closed the loop. Beyond 1,000 closing threads a client closes its own query, and `--client-scale` ends at 10.

Against a small cluster whose coordinator was paused for 15 s, 500 dashboards a second for 35 s took at most 2,024 threads. Of the 17,500 arrivals, 1,032 completed, 3,300 were refused, 625 timed out and 12,543 were unsent.
The rate of 6,000 was not repeated.

**Cost.** The generator cannot offer a server more than 2,000 open dashboards. Several client machines can.

**Test.** `MixRunnerTest.dashboardsBeyondTheThreadLimitArriveOnScheduleAndAreRecordedAsUnsent`.
