# An upgrade made a REAL column of only NULLs round later loads

**Found by** independent testing of upgrades (model-run), before any release. In a modified table of `e4b84e15`, an appended `DOUBLE` 19.99 was stored
as 19.989999771118164. That release widens the column.

**Cause.** [The upgrade declares](upgraded-added-column-was-retyped.md) each column without values that `ADD COLUMN` may have added. A declared REAL is the one
such type that rounds a value instead of refusing it.

**Fix.** A REAL stays inferred, unless evidently no load had it. A first version [refused appends](real-column-of-nulls-refused-appends.md).

**Cost.** A REAL that `ADD COLUMN` of that release added stays inferred if a later write or compaction has stored its NULLs.

**Test.** `Version10CatalogTest.aLoadedRealColumnWithoutValuesStaysInferred`.
