# Slow disks let the leases expire

**Found by** an independent test of concurrent changes: with 350 ms for each `fsync` and continuous appends on four coordinators, statements were `BUSY`
although no node had failed. An independent test of the libraries saw the same [after the leader's loss](slow-disks-prevented-elections.md), with 1 s for each `fsync`.

**Cause.** Only the leader renewed a lease, one request at a time. A renewal waited behind the writes of every proposal, and its response was discarded after 3 s.
Without a leader nothing renewed it, and an election on slow disks outlasts the 7 s.

**Fix.** While a renewal is overdue, the coordinator also asks every voter, at each tick, and these requests overlap (`LeaseValidator`). A voter answers with the last generation of its durable
log, unless that log changes the lease or ends the group. The lease is extended, from the time of the request, once the coordinator has applied a committed version that no answer of a
majority exceeds. A late response of the leader now still advances the committed state. Conflicting proposals also [cost no writes](concurrent-changes-share-commits.md).

**Why it is safe.** One voter of every majority has all commits that precede the request, so the coordinator has every such version, and no such commit revoked its lease. The writer of a
later commit waits for the coordinator or for longer than the lease, as before. A restarted voter, which may have lost entries, does not answer, nor does one that a recovery has fenced.
A sole coordinator does not use this path.

| separate processes, one run each | failed statements before | after |
| --- | --- | --- |
| `fsync` of 350 ms, 12 clients append on four coordinators | 465 of 1,094 | 0 of 786 |
| `fsync` of 1 s on three of five voters, the leader is killed | 14 of 56 | 0 of 57 |

Seconds without a lease in two simulated minutes, over 12 seeds. A write is two `fsync` calls.

| case | write | before | after |
| --- | --- | --- | --- |
| Four coordinators commit continuously | 0.7 s | 67 to 102 | 0 |
| | 1 s | 98 to 114 | 0 to 4 |
| | 2 s | 115 to 116 | 32 to 59 |
| The leader is lost | 2 s | 16 to 61 | 0 |
| | 3 s | 23 to 58 | 0 to 12 |
| The leader is lost during continuous commits | 0.9 s | 42 to 114 | 0 to 8 |
| | 2 s | 110 to 116 | 10 to 48 |

A first attempt compared the sequences of whole states. The uncommitted revocation of the lost leader's lease then blocked the renewal, for up to 16 s in 2 of 12 seeds.

**Cost.** A request and a response for each voter and tick while a renewal is overdue. Both are new messages of protocol 6, and a build that lacks them closes the connection.

**Still open.** If the leader is lost during a commit, only the next leader can tell whether that took effect, so the lease may expire during a slow election
(`statementsContinueAfterALeadersLossDuringACommitIfWritesTakeSeconds`). A node also handles no message while it writes.

**Just after a commit.** An independent test of this fix found 8 to 10 s of `BUSY` if the leader is lost within a tick after a commit, before the other coordinators have read it.
The validator now also counts the committed version of the writer's `ApplyRequest`, which costs no message. On separate processes, 0 of 41 statements failed, against 15 to 19
in each run before. `statementsContinueAfterALeadersLossJustAfterACommitIfWritesTakeSeconds` shows it.

**Tests.** In `CatalogProtocolTest`: `statementsContinueDuringConcurrentCommitsOnSlowDisks` and `statementsContinueAfterALeadersLossIfWritesTakeSeconds`.
`CatalogSimulationTest` gained a variant with slow disks, and passed 400 seeds. Its first 40 did not detect a validator that accepts a minority or ignores the generations, so
`aMinorityOfTheVotersExtendsNoLease` and `votersWithALaterVersionExtendNoLease` script those cases.
