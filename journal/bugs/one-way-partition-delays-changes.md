# A coordinator that can send but not receive delays changes

**Found by** an independent test of the time limits. An append on another coordinator took 22 to 42 s. None failed.

**Cause.** A lease was revoked only if its holder was silent. This holder's messages still arrived, so each commit waited for its lease to expire, and
the preparation of the tables waited for its connection to close.

**Fix.** Each message tells whether its sender is isolated: no other voter or lease holder has reached it for 3 s. The others then treat it like a
silent holder. Once its lease has expired, an isolated coordinator also names that lease as released, and the others remove it at once.

**Why it is safe.** A revocation shortens no lease. A coordinator that releases a lease discards its running renewals and never accepts that entry
again, so the report is true however late it arrives. Its next lease needs a commit, which shows it the latest version. A revoked entry now keeps its
sequence, so that it still identifies the released lease.

| append on separate processes | before | revocation alone | with the release |
| --- | --- | --- | --- |
| Another coordinator cannot receive | 22.6 s | 11.3 s | 8.2 s |
| It is the leader, and the append replaces rows | 25 to 42 s | 16.1 s, twice | 10.4 s |

The revocation alone was too slow, probably because such a leader sends heartbeats until it resigns, and the 7 s began only after the election.

**Cost.** `NodeStatus` has two more fields, both `@Ignorable`. The running changes of a coordinator that is cut off may be aborted after 7 s instead of 10 s.

**Not covered.** By the code, if only the link between two coordinators fails, both keep their leases, and each commit waits 7 s. That was not measured.

**Tests.** In `CatalogProtocolTest`: `changesWaitOnlyOnceForACoordinatorThatCannotReceive`, `bothCommitsOfAChangeAreConfirmedInTimeWhileACoordinatorCannotReceive`
and `aReleasedLeaseIsReplacedInsteadOfRenewed`. `CatalogSimulationTest` gained a variant with such partitions; all four variants passed 100 seeds.
