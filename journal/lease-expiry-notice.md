# Leases during an election on slow disks

Problem: with `fsync` at 0.5 s or more, the loss of the leader during a commit made every coordinator answer `BUSY`. Voters extend a lease without a
leader, but refused once their log had an entry that the holder lacked. Only the next leader can tell whether that entry is committed, and its election
takes several writes, which outlast the lease of 7 s.

A holder needs only the *confirmed* changes. The refusal served one case: a writer that cannot reach a holder confirms after the lease's duration, so
the voters must stop extending that lease.

| option | verdict |
| --- | --- |
| The holder applies an entry that a majority has stored in its own term | Correct by Raft's rule, but two of four surviving voters still decide nothing. Not built |
| The writer waits for the revocation of the lease in the log | Correct, but adds the 3 s of the failure detector to the 7 s of every change after a coordinator's loss. Not built |
| The writer first sends the voters a notice of its commit, and counts the 7 s from a majority's response | Chosen. It needs no write, because a restarted voter extends no lease |

The first version sent the notice with the commit's first request. A writer that was lost just then left voters that knew of a version which the holder
lacked, so statements stopped as before. The notice now goes out with the relayed version, 250 ms later or at once for an unresponsive holder. An ordinary
commit therefore sends no extra message.

In the simulation (five voters, three seeds, the leader killed in the middle of a write), statements continued with writes of 0.5, 1, 1.5 and 2 s. One seed
had a gap at 2.5 and 3 s, and all had one at 4 s, presumably because a voter's only thread then writes for longer than a lease lasts.

The cost: a writer that is cut off from all nodes within 250 ms of its commit, while a holder has not acknowledged, reports the change as in doubt. It used to
confirm it after 7 s. A fault test asserted that confirmation. It now cuts the writer off after the notice, and fails with a stale read if the voters ignore it.

## An interrupted recovery

Voters that `cluster recover` has fenced wait for its coordinator. Letting them resume after a timeout loses changes: a coordinator that is only paused or
cut off starts its epoch from the logs that it has read. Agreeing on the recovery's fate needs a majority of the voters, whose absence is the reason for
the command. So this stays with the operator, who sees the command fail and repeats it.

## First changes on starved CPUs

The audits saw first changes of over 15 s after a start. One run of each case, with two coordinators and four workers on three cores of a busy machine, without
`node.warm_up`, timed a one-row `INSERT` just after the start. The busy loops leave the nodes roughly a tenth of those cores.

| busy loops | the leading coordinator | first insert | second insert |
| --- | --- | --- | --- |
| 0 | runs | 2.3 s, in which the nodes used 7 CPU seconds | 0.8 s |
| 0 | is killed | 10.8 s | 0.6 s |
| 30 | runs | 41 s, 14 CPU seconds | 16 s |
| 30 | is killed | 55 s | 9 s |

The loss costs the election and the lease, and nothing else. The rest follows the share of the CPU that the cold processes get. The election could overlap the lease if the
writer sent its notice before the commit, but the notice would then have to name a holder instead of a version. That saves 3 s of 10.5, and was not built.
