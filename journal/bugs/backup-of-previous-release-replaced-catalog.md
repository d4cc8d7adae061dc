# One disk of a backup that the previous release had started replaced the catalog

**Found by** an independent test of the operator's tools. It started the backup of an upgrade twice with `72eaf68`, confirmed two changes in the
upgraded cluster, and restored one worker from that backup. Both changes were lost, and the workers deleted their files.

**Cause.** That release records no ancestors, so `Branch` ordered its groups by their ids. The backup had been restarted more often.

**Fix.** Ids give an order only if the other group has no ancestors either, or if the list of ancestors is full. Within an era, the later group must
also have reached the other's generation. Otherwise the branches count as diverged, and the majority's stays. It has no cost.

**Test.** `StoredBranchesTest`.
