# Audit figures of the first release

These runs precede the Raft catalog, segments, hedging and appends. They are the only ones with power loss and separate machines.

## On one machine

Clusters with 2 coordinators ran the workload over HTTP, CSV and Flight SQL beside table replacements, most with TLS and
tokens. They shared a machine, so the runs show correctness and not latency. These 12 runs are on commit `d7a2bd8`, and three of
them ran again on `5a42e39`:

| cluster | faults | queries | fault count | violations |
| --- | --- | --- | --- | --- |
| 3 or 4 workers | Processes, disks and outages | 19,655 | 64 | None |
| 8 or 9 workers, trees | The same | 7,379 | 49 | None |
| 9 workers, trees | Two-way and one-way partitions of up to 20 s; packet loss | 11,687 | 29 | None |
| 136 workers, trees | One node killed, paused or cut off | 396 | 13 | None |
| 4 workers, Redis | Workers and Redis, overlapping | 4,322 | 22 | None |
| 4 workers | One-way partitions of a coordinator | 976 | 9 | None |
| 5 workers | Partitions of 28 to 38 s | 1,824 | 9 | V18 and V19; errors after more than 30 s, which are fixed |

[The promise audit](promise-audit.md) has all runs, the defects that they found, and the checks of other SQL, table
versions, idempotency keys and Redis.

## Soak

`benchmarks/soak.sh` ran `steady` for 45 minutes on commit `396733e`, with 6 workers in trees, 20 dashboards a second and 15%
of the other clients: 58,890 queries, 139 faults and a table replacement about every 45 s. No row or page was wrong, no
request hung and no replacement failed. The checker reported 37 `RECOVERY` violations: lookups that timed out across two
outages of the store, which were 0.6 s apart. No fault hit the nodes below. Each cell is at the start / after a one-minute
run / after the soak, the last two over a minute after the load.

| resource | coordinator | worker |
| --- | --- | --- |
| Heap after a full collection, MB | 18 / 31 / 38 | 12 / 34 / 37 |
| The JVM's direct memory, MB | 12 / 24 / 29 | 8 / 20 / 20 |
| Caches, MB | | 0 / 37 / 112 |
| Resident memory without files, MB | 203 / 415 / 900 | 107 / 318 / 504 |
| Threads | 44 / 303 / 307 | 30 / 35 / 35 |
| File descriptors | 169 / 172 / 167 | 153 / 164 / 164 |
| Disk, KB | 44 / 112 / 112 | 27,508 / 28,572 / 28,572 |

Query memory, tasks and the spool return to zero. Heaps, direct memory, descriptors and disk stay near the level of a warm
process. Resident memory does not return, and a coordinator keeps up to 256 carrier threads that a burst has started.

## On separate machines

These figures are from an earlier build, with flat dispatch and HTTP clients only.

The cluster has 13 virtual machines (AMD EPYC, 4 GiB for each core): 9 workers with 2 cores, 2 coordinators with 4, a
simulator with 2 and a load generator with 4. Their network is tunnelled, with round trips of 2 ms or more, and their speed
varies by up to a factor of 2. The data has 9M sales, 300,000 products and 600,000 customers, in 2 replicas. The load is
the full `steady` mix. Each spool has 128MB of memory and 512MB of disk, so admitted exports are partly delivered, and
most others are refused. Two runs on one build had 67,553 queries and 25 faults, and no violation.

A dashboard's time runs from its scheduled arrival to its last row, for the arrivals in the 10 s after a fault begins.
Without a fault, the p50 is 24 ms and the p99 117 ms (second run). Most rows are single observations.

| fault | count | failed queries | dashboard p99, ms | target |
| --- | --- | --- | --- | --- |
| SIGKILL of a worker | 4 | 0 of 6,205 | 410 in the worst | 500 |
| Power loss of a worker | 1 | 0 of 1,551 | 797 | 500: missed |
| Pause of a worker | 4 | 0 of 6,075 | 3,392 in the worst; 1,910 over the other three | 2,000: missed in 2 of 4 |
| Partition of a worker | 4 | 0 of 6,204 | 1,318 in the worst | 2,000 |
| One-way partition of a worker | 2 | 0 of 3,098 | 1,710 in the worse | 2,000 |
| One worker cut off from the other workers | 1 | 0 of 1,554 | 2,297 | 2,000: missed |
| Workers split in two halves for 10 s | 1 | 0 of 1,568 | 10,297 | |
| Packet loss: 10% on one worker; 2% on all | 2 | 0 of 3,111 | 482; 123 | |
| Full disk: a worker; a coordinator | 2 | 0 of 3,131 | 50; 65 | |
| Lookup store cut off for 8 s | 1 | 0 of 1,567 | 13,672 | |
| A coordinator cut off from the workers for 14 s | 1 | 0 of 1,568 | 16,209 | |
| Power loss of a coordinator | 1 | 67 of 1,676, no dashboard | 460 | |
| Power loss of all workers, back after 20 s | 1 | 302 of 1,504 | failures | |

The last row was measured when a query waited 12 s for a worker; it waits 16 s.

Seventeen exports resumed after delivering rows, and matched the oracle. The promise audit lists all runs, also
the local ones and those on earlier builds.
