# The Iceberg catalog could stall a synchronization, and its errors quoted secrets

**Found by** independent testing of the connectors (model-run). One 503 with `Retry-After: 3600` stopped a periodic synchronization
without a listed failure. An error that quoted the request showed a URL-encoded client secret, an issued token or a Base64 password.

**Cause.** Iceberg's client sleeps for any `Retry-After`. Secrets were hidden by replacing their configured spelling.

**Fix.** All requests for a table share a timeout of 30 s, which interrupts the client. An error has only the kind of a response,
and the client's own log is off. More spellings to replace would not do, because the catalog chooses the issued token.

**Cost.** The reason for a refused request is only in the catalog's log, and a catalog that needs over 30 s fails.

**Test.** `IcebergCatalogTest`.
