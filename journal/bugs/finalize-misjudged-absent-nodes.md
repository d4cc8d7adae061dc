# `finalize` waited for a dead node, and did not name an absent coordinator

**Found by** independent testing of upgrades (model-run). After an old coordinator lost power, `cluster finalize` was refused for about a
minute. It succeeded without naming an old coordinator that was cut off from the finalizing one. Also, a new worker's description of a CSV
file with a repeated header made an old coordinator report that no worker was connected.

**Cause.** Every open connection counted as a running node, and only workers as absent. The old coordinator refuses the description's new component.

**Fix.** `finalize` sends a request on each connection of the earlier release, and closes those that stay silent for 10 s. It also names the
absent voters and lease holders. The worker answers the old coordinator with an error that names the file.

**Cost.** Up to 10 s for `finalize`.

**Test.** `LinkProbeTest`, `Version10CatalogTest.aWorkerTellsAnEarlierCoordinatorWhyItCannotLoadARepeatedHeader`.
