# Slow disks prevented every election

Found by an independent test of the libraries. With 450 ms for each `fsync` on three of five voters, no leader followed the one that
was killed, and 53 of 59 statements in a minute failed. A vote took two writes of two `fsync` calls each, and the election timed out
after at most 1.6 s.

## Fix

Each message reports how long its sender's writes take, and `RaftClock` slows MicroRaft's clock and timers by the time that a
majority needs. One slow voter therefore delays nothing. In the simulation that sufficed for writes of 0.9 s, but not always for 1.4 s.
Four more causes showed:

- A voter that was writing counted as unresponsive, which removed it from the estimate. Its timeout now follows its write time.
- MicroRaft's election timeouts are not bound to a term, so those of earlier elections ended the current one. Only the last one runs.
- A lease renewal was proposed again after 3 s, which lengthened the queue of writes. Its timeout follows the write time too.
- A new term was written before the vote in it. It is now written with the vote or the next entry.

## Result

The original case now fails 2 of 56 statements. Over 12 simulated seeds, the other coordinator had its lease for good at the latest
after:

| duration of a write | time after the leader's death |
| --- | --- |
| 0.5 s | Never lost |
| 0.9 s | 13 s |
| 2 s | 37 s |
| 3 s | 58 s |

Writes of up to 200 ms leave the timeouts unchanged. The test is `CatalogProtocolTest.votersWithSlowDisksElectALeaderThatStays`.

## Attempts to shorten elections

An independent test saw 45 s of `BUSY` with 1 s for each `fsync`, which is 2 s for a write. The candidate's vote, the others' votes and
the first entry are consecutive writes, which together with the detection of the loss exceed the lease of 7 s. Four attempts to shorten
the outage were simulated on 14 seeds, and none improved every case, so none was kept. The times are those of the last `BUSY`.

| attempt | three slow voters | five slow voters |
| --- | --- | --- |
| None | 15 to 27 s | 0 to 35 s |
| End the leader's timeout once its node is unresponsive | 15 to 27 s | 0 to 32 s, but up to 85 s instead of 57 s with writes of 3 s |
| Also leave the heartbeat and pre-vote timers unscaled | 15 to 27 s | 0 to 30 s, but up to 21 s instead of 14 s with writes of 0.9 s |
| Estimate the write time from one write during an election | 11 to 35 s | 0 to 36 s |
| Let the voters campaign in turn | 15 to 19 s | 27 to 30 s |

Leases were later [renewed without a leader](slow-disks-expired-leases.md).
