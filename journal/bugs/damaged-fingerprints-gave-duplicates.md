# Damaged fingerprints gave silent duplicates

**Found by** a review of the code. One page of the coordinator's mapped table of fingerprints was then zeroed while `GROUP BY ... LIMIT 1100000` resumed.
The result ended without an error, and had 258 rows twice.

**Cause.** The log of fingerprints has a checksum, but the table that is built from it had none. A spooled row whose slot is lost looks new. The ledger notices
that only if it expects every spooled row again, which it does not under a satisfied limit.

**Fix.** The table keeps a sum of the hashes of its slots on the heap. An attempt that ends or fails with unmatched rows verifies it, and a difference is `DATA_CORRUPT`.

**Cost.** Two hashes for each update of a slot, and one pass over the table after such an attempt. The client may read duplicates before the error, and a page
that is misread once and then read correctly goes unnoticed.

**Rejected.** A checksum in each slot would fail earlier, but needs a third more space, and accepts the older content of a page whose write was lost.
A smaller one was [added later](zeroed-fingerprints-repeated-rows.md).

**Test.** `SpoolTargetTest.damagedFingerprintsFailAResultThatSatisfiesItsLimit`.
