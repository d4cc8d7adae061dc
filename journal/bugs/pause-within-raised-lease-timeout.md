# A pause within a raised lease timeout failed a query

An independent test of the core set `cluster.lease_timeout=60s` and paused the coordinator for 20 s. A partly read aggregate failed with
`WORKER_LOST`. The catalog closed a connection after 15 s of unanswered heartbeats, and that connection is also a worker's lease.

It now waits for the lease timeout plus 5 s, and at least 15 s. With a raised timeout, a catalog connection is replaced that much later
after a partition. `CatalogNetworkTest` shows it.

The logs of a fault audit showed a second mistake there. The count belonged to the node, so after a partition it closed a connection on which a
worker had just joined again. Each connection now has its own count.
