# Files that were written during a rack's outage stayed in one rack

**Found by** an independent test of table changes. One append and one delete ran while a rack was down. The later loss of the
other rack lost the table.

**Cause.** A change places files on the connected workers, and repair only replaced absent workers.

**Fix.** Every `storage.report_interval`, the maintenance coordinator looks for files whose workers share a rack while another is
connected, and moves their later copies by an ordinary placement change. Refusing changes during the outage was rejected,
because surviving it is the purpose of racks.

**Cost.** In a cluster with racks, one pass over all manifest entries in each interval; not measured.

**Test.** `CommitSafetyTest.aFileThatWasStoredInOneRackGetsASecondRackOnceItIsConnected`.
