# Catalog on Raft

## Problem

The first protocol let one writer store the catalog on half of the connected workers. Its quorums did not have to intersect, its
membership changed before the commit, and a wall clock settled forks. Scripted faults lost a confirmed table (a worker with an
empty disk voted, and the intact worker then deleted its copies), and `SHOW TABLES` skipped the freshness check. The patches in
[storage](storage.md) had not converged.

## Library

| option | transport | simulation |
| --- | --- | --- |
| MicroRaft 0.9, chosen | Ours, through one interface | The executor, clock, store and random source are injected |
| Ratis, JRaft; not built | Their own RPC stacks | Not examined |

Reading MicroRaft's source showed three behaviors that needed handling, and the simulation a fourth:

- It commits with two of four voters. A restart would then need three voters that stayed up, so a group of four gets a fifth
  member that never responds.
- A leader never lowers a follower's match index, so it cannot repair a follower that lost entries. The restart rule below makes
  it run for election again.
- Its timers have fixed periods, so voters that start together would time out together. The executor adds jitter.
- An entry that arrives while a read is in flight waits for the next heartbeat. One commit in 12 simulated runs exceeded 100 ms;
  a read after each entry removed that.

## Decisions

- **Fixed groups.** A change of the voters is a group's last entry, and starts a new Raft group from that state. With the
  library's one-at-a-time changes, a restarted voter would have to reason about every configuration that its disk may have missed.
- **Restarts.** Copying the newest log is not enough: an acknowledgment of the earlier process can complete a quorum afterwards.
  Messages therefore list the known restarts, and a leader or candidate that learns of one discards what it has counted. The
  alternative, a new member for each process, cannot continue with two of four voters.
- **Leases** are linearizable reads, so renewals write nothing. The writer, not the leader, waits for the holders, so an
  election has no lease state to hand over. A lease of 7 s covers an election and leaves room in the 15 s for resuming changes.
- **Manifests** go to a majority of the voters and to the coordinators. Stripes on every worker made each commit call all workers.
- **Deletion** needs no tombstones, which would have to outlive any absent worker. A change is registered before it stores a
  file, so an unreferenced file is garbage once the changes that were open have ended. After `cluster recover` that inference is
  wrong, so the files that a new history does not know are retained.

## Measurements

On a shared host, with 2 coordinators and 3 workers:

| measure | result |
| --- | --- |
| `table drop` in one process (two commits), 200 runs | median 22 ms, p99 40 ms |
| `table replace` after the leading coordinator is killed; paused | 10.6 s; 10.7 s, including the command's start |
| Queries on the other coordinator meanwhile | 0 of 152 failed; 0 of 185 |
| `CatalogSimulationTest`, 1,500 seeds of 120 steps | No stale read, lost commit or stuck cluster |

Four mutants checked the tests. The scripted scenarios of `CatalogProtocolTest` caught all; 40 random seeds caught only two.

| mutant | failing seeds of 40 |
| --- | --- |
| Leases expire early for the writer | 16 |
| No fifth member | 1 |
| Restarted voters count as current | 0 |
| Restarts are not announced | 0 |

## What failed

- Requiring `cluster recover` whenever no voter had a log of the newest group blocked 29 of 300 seeds: all voters had restarted
  just after a change of the voters. Now only a node that joins with no group of the cluster counts as having lost its disk.
- A coordinator with a full disk could not store a manifest, lost its lease, and made each change wait for the expiry. It now keeps
  the blobs in memory, and a holder that cannot load a version gives up its lease at once.

## Limits

The voters of an earlier group that all return with disks from that time form a quorum of it, until they meet a newer node. That
takes a single disk if the group had one voter, as after a recovery with no other node running.
