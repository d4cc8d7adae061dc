# `retail-cluster` exited while its step still ran on other nodes

**Found by** `RetailClusterIT.otherDatasetOptionsDoNotRequireDeletingTheStoredTables`, which once could not delete its directory on a
busy machine: a generator was still writing there.

**Cause.** The script runs a step on a machine's nodes in parallel, and exited at the first failure.

**Fix.** It waits for all of them, and then reports the failure. The same test covers it, but shows the race only by chance.
