# A node with a failed or full disk kept its files and its vote

**Found** by independent tests of table changes and of the libraries' failure modes.

**Symptom.** A worker whose file system returned EIO stayed healthy, and nothing was copied, so a second disk's loss much later lost rows.
Voters with full disks counted as responsive, and the loss of one more voter ended the quorum although other workers were available.

**Cause.** Every failure detector watched only messages.

**Fix.** `DiskMonitor` probes a worker's `tables/`, and each file whose read has failed. After `storage.disk_timeout` of errors the worker
closes its coordinators' connections, so the existing handling of a lost worker applies. Its reports carry the failure, and a coordinator
refuses them until the disk recovers. Catalog messages tell whether their sender can write, and those that cannot vote only for lack of others.

Three simpler designs were rejected:

- Leaving unconditionally would make readable last copies unavailable, and stop a cluster whose workers share one disk. Such a worker stays,
  and its files are copied at once.
- A full disk is no failure: it serves its files, and only a joined worker can delete any. It stays ready, and gives up its vote.
- A probe file would take the block that a commit on a full disk needs. The probe sets the directory's modification time and syncs that.

**Cost.** One `fsync` every 2.5 s on each worker, and two members appended to the workers' report. Not measured.

**Test.** `DiskFailureTest.filesOfAFailingDiskAreCopiedAndItsWorkerReturns`, `HoldingsTest` and
`CatalogProtocolTest.votersThatCannotWriteAreReplacedAndMayVoteAfterTheirDisksRecover`.
