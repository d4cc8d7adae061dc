# A worker's first lookups could cache a superseded row for good

- **Found by** `FreshnessStressTest`, once it also paused coordinators. It failed about one case in twenty.
- **Symptom:** after a worker's restart, queries on other workers saw a key as absent that had been inserted before they began.
- **Cause:** a key that is claimed before the worker's change stream has begun is sent afterwards, but the request allowed the owner any row that was current at the claim. A change between
  the claim and the start of the stream was then neither in that row nor in the stream. The code of the previous release has the same request; the failure was not reproduced on it.
- **Fix:** the row must also be current at the start of the stream.
- **A related case, found by reading:** after a switch of parents, a row from the new one could be older than one that a running query had been promised by its submission time. Until a
  barrier follows the switch, changes now only invalidate. No test provokes that order.
- **Cost:** an owner takes one more barrier for a worker's first requests.
- **Test:** `OwnerTest.aKeyThatWasClaimedBeforeTheStreamBeganGetsNoRowFromBeforeThat`. The stress case then passed 25 seeds.
