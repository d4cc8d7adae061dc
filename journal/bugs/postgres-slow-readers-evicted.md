# PostgreSQL clients that read a wide row slowly were reset

**Found by** a review of the [previous fix](postgres-wide-rows-reset-readers.md). With `http.buffer_limit=32MB`, three of five clients that read a
row of 12 MB at 1 MB/s lost their connections.

**Cause.** A lease ended after 2 s even if its client made progress, so more rows were encoded than fit. A row was one write, so eviction could
not tell a slow client from a stalled one either.

**Fix.** `SessionHandler` writes slices of 256 KB, each of which counts as progress. A lease ends after 5 s without any. All five clients then got
their rows. A first attempt gave each slice its own buffer; the buffered bytes then no longer showed a queued row, which two tests wait for.

**Cost.** Wide rows wait for slow readers: the last of the five finished after 47 s. Behind three stalled clients, others waited 10 s instead of 6 s.
The kernel reports progress only when a third of the send buffer is free, so a client that reads less than that in 5 s counts as stalled.

**Test.** `SessionLimitsTest.aSlowReaderOfAWideRowKeepsItsShareOfTheBuffers`.
