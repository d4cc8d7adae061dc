# Two processes with one id

Found by an independent test of the operator's tools, with a copied command line.

## Coordinator

After the first coordinator had been paused for 5 s, the workers accepted the second one, which took the lease entry as if it were
a restart. The first kept its unlimited lease, and served old rows indefinitely while healthy.

- A node reserves a connected coordinator's id for 11 s of silence, which outlasts a timed lease. If both reach a starting node,
  the process that the catalog names keeps the id.
- The refused process is told so. It logs an error, takes no lease from the other, and its own lease stops being unlimited.
- An unlimited lease must be renewed after the process was paused for 10 s. Otherwise a statement could be planned before that
  refusal arrives.

A coordinator that moves to another address after a silent failure of its machine now waits up to 11 s instead of 5. A sole coordinator
that runs, but reaches no node, cannot learn of a second one; it has no workers, but still answers from table metadata.

## Worker

A second worker's report replaced the holdings of the original before its join was refused, and closing its connection then removed
them. The report itself is now refused while the original is responsive.

## Tests

`NodeIdentityTest`, and `CatalogProtocolTest.aSoleCoordinatorRenewsItsLeaseAfterAPauseInWhichItsIdCouldBeTaken`.
