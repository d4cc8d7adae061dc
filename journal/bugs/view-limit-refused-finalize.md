# The limit of version 10 refused `cluster finalize`

**Found by** independent testing of the change (model-run).

**Symptom.** On a cluster of release e4b84e15 with 300 views of 400 columns, `cluster finalize` failed every time, and advised running
`cluster finalize`.

**Cause.** The finalizing commit adds the columns of its sources to every view. It chose between the log and a blob by the version of its base,
so the views grew in the log, beyond the 17 MB that version 10 allows.

**Fix.** An update stores entries in the form of the version that it leaves.

**Test.** `CatalogSizeTest.finalizingStoresTheViewsThatItBindsInBlobs`.
