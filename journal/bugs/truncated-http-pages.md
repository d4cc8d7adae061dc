# A truncated page looked complete

An independent test of the clients killed the coordinator during a CSV page that was fetched over HTTP/1.0, directly and through a
default nginx. curl succeeded with the end flag and 4% of the rows. A connection that closed within the headers made
`examples/query.sh` skip a page.

An HTTP/1.0 body ended by closing the connection, which the kernel also does for a dead process. The row count and the end flag
preceded the length, so a prefix of the headers was a valid empty page.

`MeasuredBody` now encodes an HTTP/1.0 page once to count its bytes and once to send them, and the length is the first header.
`SO_LINGER=0` was rejected because a TCP proxy can turn a reset into an orderly close, and buffering because a page has no size limit.
Arrow's length depends on its batch boundaries, so both passes use the same chunks. The examples count their rows.

HTTP/1.0 pages cost a second encoding and are not prefetched (not measured). `PageFramingTest` shows the bug.
