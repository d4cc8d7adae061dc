# A node's warm-up blocked table changes

**Found by** CI: `FaultsCommandIT` reported 15.1 s without a confirmed change, against a limit of 15 s. An independent test of the core
repeated it on five cores, where a worker was away for 18 s.

**Cause.** A node opened no port until its warm-up had ended, and with two workers no change can store two replicas meanwhile.
`NodeLauncher` also set `ActiveProcessorCount`, so a small node took its share for the whole machine and warmed up for 10 s, although the
documented default for it is none.

**Fix.** The node starts first, and then warms up. Until that ends it stores files and takes part in the catalog, `/health` is 503, and a
worker is `WARMING_UP`, which gets only the query work that no other worker can do. The launcher computes the default itself.

The warm-up silenced its private cluster by replacing `System.err`, which would now silence the real node too. It drops only the output of
the threads that descend from it. Not joining the coordinator until the end was rejected: the join carries the heartbeats, so a paused
worker would have received files without being suspected.

**Cost.** The cluster summary has one more worker state. A query that can run nowhere else runs beside the warm-up, on cold code. Small
nodes of a local cluster start sooner and colder. Speed was not measured.

**Test.** `NodeWarmUpIT` appends with two replicas while a worker warms up for an hour. `FaultsCommandIT` is unchanged. It passed ten runs in a row on `fdc4175`, beside other work
with load averages of 43 to 112:

| cores | seconds |
| --- | --- |
| 32 | 85, 102, 95, 104 |
| 16 | 87, 97, 101 |
| 5 | 85, 83, 83 |
