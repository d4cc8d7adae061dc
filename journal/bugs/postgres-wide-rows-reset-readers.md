# PostgreSQL clients that read wide rows were reset

**Found by** an independent test of the clients. Of 100 sessions that fetched two values of 5 MB each at once, 27 lost their connections and results.

**Cause.** Each session encoded its rows at once. Together they exceeded `http.buffer_limit`, which evicts connections.

**Fix.** A wide row first takes a lease from `SendLimiter`, and holds no decoded rows while it waits. A lease ends when the row is sent, or
after 2 s, so that stalled clients cannot block the others. The text of a `bytea` is built in chunks of 8 KB. The same run then had no eviction.

**Cost.** Each stalled client can delay the wide rows of others by 2 s per row. Clients that needed longer than that for one row [were still evicted](postgres-slow-readers-evicted.md).

**Test.** `SessionLimitsTest.readersOfWideRowsWaitForBuffersBesideAStalledClient`.
