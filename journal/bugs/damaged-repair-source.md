# A damaged copy stayed in service after a repair had failed on it

**Found by** an independent test of disk faults, as a suspicion from the code. One copy of a file was damaged, and the other's worker
was absent for a while. Every repair failed, yet after that worker's return the table had "2 of 2" replicas, so its later loss lost the file.

**Cause.** Only the receiver of a transfer verified it, and the source never learned the result.

**Fix.** A worker verifies each range that it serves, and withdraws a missing or damaged copy as a scan does. It writes a missing or
damaged index again from its cache, because withdrawing would give up intact rows that may have no other copy.

**Cost.** The source reads each range twice, and decodes the index once; not measured. A withdrawn last copy no longer serves queries
on its intact columns.

**Test.** `RepairSourceTest.sourceOfARepairWithdrawsADamagedCopyAndRewritesADamagedIndex`.
