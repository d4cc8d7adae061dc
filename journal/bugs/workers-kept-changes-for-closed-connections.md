# Workers kept file changes for closed connections

**Found by** the 45-minute soak (model-run): a worker that no fault hit grew from 52 to 131 MB of live heap, with 1.5M further `HashMap` entries.

**Cause.** A worker records which files and blobs have changed since its last report on each coordinator's connection. Those sets were in a weak map, but closed connections stayed reachable,
so every lost connection kept a set that grew with all later changes. A heap dump after three minutes of faults had six such sets. One without faults of coordinators had none, and I first
suspected the image cache. I did not find what keeps the connections themselves.

**Fix.** `ChangeTracker` drops the set of a connection that is closed.

**Test.** `ChangeTrackerTest`. The soak was not repeated.
