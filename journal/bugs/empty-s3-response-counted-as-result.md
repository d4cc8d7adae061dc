# An empty S3 response counted as a result

**Found by** independent testing of the connectors (model-run), through a proxy. An export had a manifest and no data, a load had 1,000
of 1,100 files, and a partition of a Delta table loaded with its deleted rows. Without a fault, so did a directory of an Iceberg table outside `data/`.

**Cause.** The SDK parses an empty body with status 200 as a result without fields. The search for objects read one page, which may be
empty. Iceberg metadata was sought only above a directory named `data`.

**Fix.** Every request requires the field that confirms it, and is repeated otherwise, as after any error with status 200. One function
reads all listings, and ends only at `IsTruncated=false`. The SDK's paginator was not used for it, because it ends at a page without a
token. Every directory above a source is searched for Iceberg metadata.

**Cost.** One more request for each level of a source's prefix; not measured.

**Tests.** `S3ResponseTest` and `S3LoadTest.sourcesWithoutPlainParquetFilesAreRefused`.
