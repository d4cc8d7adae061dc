# A warning blamed a table command that nobody had run

**Found** as a lead of a test of upgrades.

**Symptom.** After the background conversion of a table of format 3, `cluster start` warned that importing its changed source "would
undo a table command".

**Cause.** The catalog records only that a table differs from its last import, and not why.

**Fix.** The warning names both possible reasons. The table still keeps its stored version, as the upgrade steps say.

**Test.** `LocalImportTest.noSourceUndoesATableCommand`.
