# `retail-cluster` advised deleting stored tables

**Found.** An independent test of the operator's tools added a worker to the host list, and was told to delete a node's whole
directory.

**Cause.** That directory has the node's stored tables beside the generated data.

**Fix.** The error names only the generated data and its marker, and says which directory to keep.

**Cost.** None.

**Tests.** `RetailClusterIT.otherDatasetOptionsDoNotRequireDeletingTheStoredTables`.
