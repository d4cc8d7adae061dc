# A full disk on the first coordinator stopped all background changes

**Found by** independent testing of the core under faults (model-run).

**Symptom.** The second coordinator was healthy and committed, but no view was maintained, no file was compacted, and rows that were inserted
while a rack restarted never got a second rack. The loss of the other rack lost them.

**Cause.** The first reachable lease holder ran the background changes whatever the state of its disk, and each commit stores its manifest
locally. Only workers told the other nodes that their disk was full. Each failed repair also left a copy in the second rack, which was then
deleted as surplus.

**Fix.** Coordinators report a full or failed disk too, and those that do come last in the choice. A failed write of a manifest starts the probe
that finds a lack of inodes. A surplus copy stays while it is a file's only one in a second rack.

**Cost.** A coordinator with less than its reserve free now gives up its vote, as a worker does. The change takes up to a quarter of
`storage.disk_timeout`.

**Tests.** `RedundancyTest.theSecondCoordinatorCompactsWhileTheDiskOfTheFirstIsFull` and `aSurplusCopyStaysWhileItIsTheOnlyOneInASecondRack`.
