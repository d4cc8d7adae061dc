# A cut link between coordinators delays every change

**Found by** an independent test of the lease fixes. With only that link cut, an append took 16 to 17 s, before and after those fixes.

**Cause**, from the code. Both coordinators keep their leases through the workers, but the writer gets no confirmation from the other. Each of a change's two commits waits one lease.

**Not attempted.** Workers could relay the confirmation. That changes the protocol which prevents stale reads, and no time was left to test it.

**Test.** `CatalogProtocolTest.changesWaitOnlyOnceWhileOnlyTheLinkBetweenCoordinatorsIsCut` is an expected failure.
