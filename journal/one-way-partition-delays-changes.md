# A coordinator that can send but not receive delays changes

**Found by** an independent test of the time limits. An append on another coordinator took 25 to 42 s. None failed.

**Cause.** By the code, a lease is revoked only if its holder is silent. This holder's messages still arrive, so each commit waits for its lease to expire.

**Open.** No fix was tried. The leader could revoke a lease whose confirmation has expired.

**Test.** `CatalogProtocolTest.changesWaitOnlyOnceForACoordinatorThatCannotReceive` is expected to fail.
