# An append retyped columns

**Found by** independent testing as a data engineer (model-run), and independent testing of writes (model-run).

**Symptom.** An append made BIGINT of an added `numeric(12,2)` or of a truncated column, so later inserts lost digits. `7.0` turned a
BIGINT key into a DECIMAL. A hash key that changed its type and changed back made queries omit rows. A column that was empty in the
first CSV file stayed text. Conversely, whole DOUBLEs were refused for a declared BIGINT, and CSV for JSONB.

**Cause.** The merge ignored a stored column without values, unless SQL had created the table, and compared types instead of values.

**Fix.** `ColumnTypeResolver` never changes a declared type, widens an inferred one only for a value that needs it, and replaces only
a type that came from NULLs. The command prints each change. See [the design](../exact-loads.md). A table whose hash key had already
changed back is not detected; `table replace` repairs it.

**Cost.** A Parquet column of another type than an inferred one is read once more; no difference was measurable.

**Test.** `ColumnTypeResolverTest`, `ExactLoadTest`.
