# A crashing query ended eight workers, and a crash in a build blamed nothing

**Found** by the control simulation, and by a review of [the failure policy](../failure-policy.md#crashes-without-a-warning) (model-run).

**Cause.** Only a restarted worker sent its crash report, so without a supervisor the query used all its attempts. The report named an attempt only for execution threads, and images are built on others.

**Fix.** The crashing JVM starts `zaffre report-crash` with the worker's arguments, through `-XX:OnError`. That process closes the inherited sockets, sends the report, and leaves the file to the restart.
The threads that prepare an attempt, do its I/O or write its image now have its name too (`AttemptThreads`). Each build of a table's image had its own budget, which never saw two reports.
The builds of the same columns now share their `CrashEvidence` for five minutes, so two crashes also stop the builds that later queries ask for.

With a signal to each thread that built an image and no restarts, a query ended all five workers before. It now ended three, failed after 8.8 s, and the next one failed at once (one run each).

The journal had rejected such a command because it needs the secret, TLS and a second JVM. The worker's own arguments give the first two, and the process runs in the background, so the loss is noticed as early as before.

**Cost.** A short-lived JVM after each crash, and two renamings of a thread for each preparation and I/O operation, which were not timed.

**Tests.** `ProcessFaultIT` requires the report of a real crash before any restart. `ControlSimulationTest` models that process, and its expected failure now passes. `RetryBudgetTest` covers the builds.
