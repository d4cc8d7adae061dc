# `cluster start` without the previous secret opened the RPC ports

**Found by** independent testing of the clients (model-run). The nodes accepted every `table` command, which no grant restricts.

**Cause.** Every command that launches a node checked `requires-secret`, except `cluster start`, which deleted it.

**Fix.** It checks the file too. An operator deletes the file to remove the secret.

**Test.** `ClusterRefusalIT`.
