# Iceberg's name mapping read another column

**Found by** independent testing of the connectors (model-run). After `price` was dropped and `price_new` renamed to it, files without
field ids gave the dropped values. A new column `AMOUNT` had the values of `amount`.

**Cause.** The mapped names were tried in alphabetical order, and in any letter case.

**Fix.** They match exactly, the oldest first. The first attempt took the age from the order of the mapping, which holds for pyiceberg.
The test, whose writer is Iceberg's Java library, showed that this keeps the names in a hash set. The age now comes from the table's schemas.

**Cost.** None measured.

**Test.** `SnapshotSourceTest.theNameMappingPrefersTheOlderNameAndMatchesItExactly`.
