# An export failed with a definite error, but was complete

**Found by** independent testing of the clients (model-run): `BUSY` after a pause of the coordinator, and 57014 after a
`statement_timeout` in a transaction block. Both left the files and the manifest.

**Cause.** After its manifest, an export committed an empty change of the catalog, whose failure became that of the statement. The
PostgreSQL session reported an unknown outcome only for a statement that commits its transaction.

**Fix.** An export opens and stages no change. If it ends a query string with earlier writes, a failure of their commit is
`COMMIT_UNKNOWN`. The session takes the outcome from the query alone.

**Cost.** None; an export saves two log entries.

**Test.** `InterruptedTransferTest.aCompleteExportSucceedsWithoutACatalogQuorum` and the two tests after it.
