# A Redis Cluster needed a permission that neither the manual nor the error named

**Found by** independent testing of the lookups (model-run). With the documented permissions, each lookup failed with `NOPERM` for
`cluster|nodes`, and the error advised four commands that the user already had.

**Cause.** A client cannot route a key without the cluster's topology, but the table of permissions was written for one server.

**Fix.** The manual and the error name `CLUSTER NODES`.

**Test.** `RedisClusterAddressTest.aRefusedTopologyNamesItsCommand`.
