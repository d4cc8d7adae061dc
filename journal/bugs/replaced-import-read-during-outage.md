# An import that a lookup table had replaced was read during an outage of the store

**Found by** independent testing of the operator's tools (model-run).

**Symptom.** A table was imported, and later changed and declared as a lookup table. After the simulator's loss and the coordinator's
restart, a join returned the imported rows, without an error.

**Cause.** A coordinator learned the names of lookup tables only from their store. Until that answered, nothing hid the import, and a
command could also take such a name.

**Fix.** Each import of a data directory records the names of its lookup tables in the catalog. Until the store has answered, queries on
those names fail with `LOOKUP_FAILED`, and commands refuse them. Failing every import during the outage was rejected, because it would
stop queries that use no lookup table.

**Cost.** One catalog entry for each lookup table, of a kind that earlier releases read and ignore. An upgraded cluster has the entries
after its next `cluster start`.

**Test.** `LookupTableNameTest.aReplacedImportIsNotReadBeforeTheStoreHasAnswered`.
