# `COPY FROM STDIN (FORMAT parquet)` changed values

**Found by** independent testing of the clients (model-run).

**Symptom.** In a New York session, Spark's instants moved by five hours. Strings without an annotation were stored as hexadecimal text, and
a DOUBLE lost digits in a NUMERIC column. The same bytes loaded exactly from S3.

**Cause.** The [shared conversion](../exact-loads.md) applied only to a URL. An upload kept the types of its file, and then got the casts of `INSERT`.

**Fix.** An uploaded Parquet file is read and converted like an object, from the coordinator's disk.

**Test.** `CopyConversionTest.anUploadedParquetFileConvertsLikeAnObject`.
