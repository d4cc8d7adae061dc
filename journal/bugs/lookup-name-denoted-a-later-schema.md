# The name of a lookup table denoted another schema's table during an outage

**Found by** independent testing of the clients (model-run). A coordinator restarted while the store was absent. With
`search_path = public, archive`, queries read `archive.profile`, and `DROP TABLE profile` dropped it.

**Cause.** The lookup table was merely missing, and only a name that no schema had became `LOOKUP_FAILED`.

**Fix.** Until the store has answered, resolving a recorded name of a lookup table fails. Only `cluster start` records the names.

**Test.** `LookupTableNameTest.aReplacedImportIsNotReadBeforeTheStoreHasAnswered`.
