# Wide rows failed a PostgreSQL query

An independent test of the clients selected rows of 20 KB with a spool of 16MB, and got `PAGE_TOO_LARGE` for a limit that it had
not chosen. The protocol read pages of at least 1,000 rows, and deleted the query when one was refused. Flight SQL did the same.

After a refusal, both now read whatever rows the spool has. Halving the size was rejected, because each attempt can wait for
`spool.page_timeout`; the first one still can. `WideRowStreamTest` shows the bug.
