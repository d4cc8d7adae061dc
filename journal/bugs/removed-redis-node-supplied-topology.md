# A removed Redis Cluster node supplied a worker's topology

An independent test of the connectors removed a node from a cluster, left it running, and restarted the members. All later lookups failed.
If the removed node served another cluster, joins silently found no rows.

**Cause.** The client refreshed its topology from the last known nodes, and asked the endpoints only if none answered. In the outage it adopted
the view of the removed node, which was then its only source.

**Fix.** `EndpointClusterClient` always asks the endpoints too. It accepts a view only if that has slots and lists a majority of the nodes that
an endpoint lists, or without such an answer, of the last known nodes.

**Cost.** A silent endpoint delays each reconnection by 2 s, even after it has left the cluster. Not measured.

**Test.** `RedisSourceTest.aRemovedNodeDoesNotReplaceTheClusterInAnOutage`.
