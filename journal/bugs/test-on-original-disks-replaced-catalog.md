# A test on a moved cluster's original disks replaced its catalog

**Found by** independent testing of the catalog (model-run).

**Symptom.** A cluster was moved by copying, and a test on the original directories dropped a table. One of those then joined the first start of the moved
nodes, which adopted its catalog.

**Cause.** The moved nodes took their files for old ones that were copied back.

**Fix.** `catalog.origin` also has the host's name and the directory's path. Files elsewhere count as neither original nor copied back, so the catalog
blocks, with advice; see [the design](../old-disks.md).

**Cost.** Old disks block the catalog too if their node has another host name or path than when they were saved.

**Test.** `CatalogFileTest.filesThatWereCopiedBackAreKnownAsSuchUntilAGroupNamesTheirProcess`.
