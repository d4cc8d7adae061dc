# Class unloading paused one-core workers

Found by the developers in the collector's log, while looking for what a dashboard waits for on one core. A worker stopped for 90 to 250 ms in G1's remark pause whenever its compiled code had grown,
and for 44 to 84 ms in any later marking cycle. A query on 300 workers waits for the longest pause of all.

**Cause.** That pause unloads classes, for which it visits all 32,000 compiled methods on one thread.

**Fix.** Nodes leave unloading to full collections, and reserve 512 MB of addresses for code. The pause is 1 to 2.4 ms.

**Cost.** Replaced code is no longer freed. A worker had 49 MB of code after four minutes of `steady`, with and without unloading; longer runs were not measured.

**Test.** None: it is an option of the JVM, and a test would have a speed target. [The measurements](../one-core-workers.md#what-a-dashboard-waits-for) compare both settings.
