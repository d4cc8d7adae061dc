# A recovery lost confirmed changes

Found by independent tests of the operator's tools, in two ways, both with intact disks.

- Two of three voters were paused, and resumed just as `cluster recover` gave up its probe. Appends were confirmed during the 2 s in
  which it waited for responses, and it then installed the logs that it had read before them.
- `recover` ran while most voters were still starting. It continued from the out-of-date log of one of five voters.

## Fix

A node that is asked for its log is fenced first: its Raft replica stops, and it answers no restarted voter. Half of the voters
intersect every quorum, so their logs then have every commit that the group will ever make. With fewer logs the command refuses,
unless `--abandon` names every absent voter. If the newest log ends with a change of the voters, the same holds for the next voters,
and a forced migration of format 3 applies it to the workers.

A fence with a timeout was rejected, because a coordinator can pause for any time between reading the logs and installing them. A
fenced node repeats its response instead, and a coordinator that no longer runs that recovery cancels it. A node serves one
recovery at a time, so two concurrent commands cannot both count it.

The new group also keeps the commit ids and the leases of the responding coordinators. Without the ids, a commit that was in flight
and survived was reported as aborted.

## Cost

If the coordinator dies during the 2 s, the fenced voters wait until it returns or another one runs `recover`. Scripts that recover
from a minority need `--abandon`.

## Tests

`CatalogRecoveryTest.aQuorumThatReturnsDuringARecoveryConfirmsNothingBeforeItsEnd` and `aRecoveryWithAMinorityIsRefusedAndItsVotersVoteAgain`.
`CatalogSimulationTest` runs recoveries at random, and has its earlier 40 seeds again; it had been cut to 20. A first version of the
fence's test only checked for lost commits, and also passed without the fence, probably because the nodes now refuse a history that
lacks their commits.
