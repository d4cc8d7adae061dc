# One query ended worker after worker

Independent stress tests found statements that exhausted a worker's heap. Each was retried on the replicas, and again whenever a worker
restarted, because every loss and every join started a new outage. Those statements are fixed separately; this bounds any other.

A worker exits at once when its heap runs out, so it cannot name the query, and all queries on it see the same loss. A plain limit on
losses would fail them all, and long queries during a rolling restart too. `CrashHistory` therefore makes a stage a suspect after two losses,
`CrashIsolation` starts suspects one at a time, and only a loss during its own turn fails one. Subqueries and image builds have their own
histories. My first version counted attempts, and missed a hedged query whose backup had ended the second worker; a run with real processes
showed that. It also took a coordinator's partition for crashes, and so failed a query in the fault audit; a process that joins again no
longer counts.

Such a query still ends workers three times, or eight times if each restarts before the next one ends, and a client may submit it again. After
two unrelated losses, queries without rows wait 2 s and for each other's turns, and a third loss fails the one whose turn it is.
`CrashHistoryTest` shows the rules.
