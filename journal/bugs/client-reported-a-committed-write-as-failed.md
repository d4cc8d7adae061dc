# The Java client reported a committed write as failed

**Found by** independent testing of the clients (model-run), with a proxy that answered 502 or dropped a response. A write was
`INTERNAL_ERROR` or an `IOException` if that hit `Query.fetchPage`, or the deletion after the last page.

**Cause.** Only `ResultReader` knew about writes, and its `close` ignored only an `IOException`. Once closed, it also threw `CANCELLED`
without asking whether the commit had begun.

**Fix.** `Query` turns a write's lost result into `COMMIT_UNKNOWN`, and ignores a failed deletion after the last page. A closed reader
fetches the outcome of its write.

**Test.** `LostWriteResponseTest`.
