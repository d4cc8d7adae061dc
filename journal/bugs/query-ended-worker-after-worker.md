# One query ended worker after worker

Independent stress tests found statements that exhausted a worker's heap. Each was retried on the replicas, and again whenever a worker
restarted, because every loss and every join started a new outage. Those statements are fixed separately; this bounds any other.

A worker exits at once when its heap runs out, so it cannot name the query, and all queries on it see the same loss. A plain limit on
losses would fail them all, and long queries during a rolling restart too. `CrashHistory` therefore makes a stage a suspect after two losses,
`CrashIsolation` starts suspects one at a time, and only a loss during its own turn fails one. Subqueries and image builds have their own
histories. My first version counted attempts, and missed a hedged query whose backup had ended the second worker; a run with real processes
showed that. It also took a coordinator's partition for crashes, and so failed a query in the fault audit; a process that joins again no
longer counts.

An independent history check then killed three workers a few seconds apart, as in a rack's loss, and the query whose turn it was failed. Turns
began 2 s after a loss. They now begin after 10 s without one, or after a wait of 18 s if losses continue. A stage that ran for longer than a
turn can last takes no turn, which could prove nothing and delayed the others by 30 s. With three of five workers killed 3.5 s apart, a
query failed after 11 s before this change and returned its row after it. The cost: a query that two losses hit before its first row waits 10 s.

## Why a query can still end three workers

It ends three, or eight if each restarts before the next one ends, and a client may submit it again. A verdict after fewer needs evidence from
the worker: a coordinator sees the same two closed connections when a rack fails, and that must fail no query.

I tried to get that evidence from the JVM's threshold notifications, at 90% of a G1 heap of 1 GB. They preceded the exit in 5 of 5 runs that
retained small arrays, and in 0 of 5 that doubled one array, as a growing string or table does. They also name no query: the JVM counts what
a thread allocates, not what it retains. Catching `OutOfMemoryError` instead of exiting would name the allocating thread, but any thread can
get it halfway through an update, which risks wrong rows. The bound therefore stays.

`CrashHistoryTest` shows the rules, and the bound as an expected failure.
