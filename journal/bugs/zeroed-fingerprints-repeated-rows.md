# Zeroed fingerprints repeated rows before the error

**Found by** an independent test of [an earlier fix](damaged-fingerprints-gave-duplicates.md), which zeroed the coordinator's table of fingerprints while a result resumed.
The client read duplicates, and only then got `DATA_CORRUPT`.

**Cause.** Zeros were valid empty slots, and the table's checksum was verified only at the end of the attempt.

**Fix.** Each slot has a check value of two bytes, which is never 0, and every read verifies it.

**Cost.** The table has 19 bytes for each row instead of 16. The time of the additional hashes was not measured.

**Still open.** A page whose write the disk silently lost has valid older slots, so only the checksum at the end finds it. Finding it earlier needs state on the heap for each slot,
which the file exists to avoid.

**Test.** `FingerprintMultisetTest.zeroedSlotsFailTheSearchBeforeItMissesAFingerprint`. `SpoolTargetTest.damagedFingerprintsFailAResultThatSatisfiesItsLimit` now injects a lost write instead of zeros.
