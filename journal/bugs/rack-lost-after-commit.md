# Losing a rack just after a commit

Found by an independent test of table changes, with 50 ms between two racks. One rack had three of the five voters, and lost its disks
just after a confirmation. The other lacked the log entry, so the append vanished, or had the entry without its manifest, so no table
could be loaded.

With two racks, one always has a majority, so choosing other voters does not help. `RackCoverage` adds a wait to both steps: voters
of two racks store the manifest before the commit, and the log entry before the confirmation. Every message reports the newest
generation in its sender's log, because only the Raft leader sees acknowledgments.

## Cost

Each commit takes at least a round trip between the racks; this was not measured. Clusters without rack names do not wait. A rack that is silent,
or stores nothing for 3 s, counts as lost, so that changes continue during its outage; it catches up when it returns.

## Tests

`CatalogProtocolTest.aConfirmedCommitIsStoredInTwoRacks` and `aLostRackDoesNotBlockCommits`.
