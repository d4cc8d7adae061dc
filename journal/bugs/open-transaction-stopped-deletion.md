# One open transaction stopped the deletion of all files

**Found by** a review of the documented limits (model-run).

**Symptom.** After `BEGIN; INSERT`, no node deleted any replaced, dropped or aborted file, or any manifest, until that session ended.

**Cause.** The collector waited for every change that was open when a file became unneeded.

**Fix.** Between statements a transaction protects only its staged files; see [the design](../deletion-beside-transactions.md).

The same review suspected that a damaged `data.history` makes a node retain its unreferenced files permanently, which was true. The record now has two copies.

**Cost.** Each statement of a transaction compares the changed parts of its tables' manifests. Coordinators exchange a small request in each round of collection while another has an open change.

**Tests.** `WriteContentionTest.openTransactionRetainsOnlyFilesThatItCanRead`, `IdleTransactionCollectionTest` and `GarbageCollectorTest`.
