# COPY converted Parquet files without knowing its table

**Found by** independent testing of the connectors (model-run).

**Symptom.** `COPY FROM` a URL stored NULL for a TIME or list column that it named, stored `1` in a text column for the directory
`month=01`, and moved the instants of files beside one without a zone. It also rounded numbers.

**Cause.** It loaded the files like a new table, with inferred types, and then cast the columns of `SELECT *`, which omits unsupported
ones.

**Fix.** The load gets the target columns and the zone of the session, and [converts exactly](../exact-loads.md). A target of an
unsupported type is refused, also from STDIN.

**Cost.** A value that `INSERT` would round is now an error. The time of `COPY` was not measured.

**Test.** `CopyConversionTest`, `ExactLoadTest`.
