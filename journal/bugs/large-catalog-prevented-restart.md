# A large catalog kept every voter from starting

**Found by** independent testing of limits (model-run).

**Symptom.** After 720 views of 30 KB, every node exited at its next start. One transaction with 23 temporary views of 1 MB stopped all
writes of all users.

**Cause.** A snapshot and a commit were each one string of any length, which was read with a limit of 20 million characters. Nothing bounded
the catalog.

**Fix.** The reader has no such limit, large views and grants are stored in blobs, and `CatalogLimits` refuses a change before it enters the
log; see [the design](../catalog-size.md). Both reproductions pass.

**Cost.** A large view costs one more file on each voter. Cluster version 10 refuses more than 17 MB of views until it is finalized.
A statement that adds an object loads its manifest once more, to check the limits.

**Tests.** `CatalogSizeTest`, `CatalogLimitsTest`, `LogCompactionTest` and `CatalogFileTest.longStringsAndCollidingKeysAreReadBack`.
