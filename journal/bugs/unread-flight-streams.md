# Unread Flight streams held unlimited memory

An independent test of the libraries opened 150 streams of one 14 MB batch and read none. A coordinator of 1 GB held 2.7 GB, with no open
query.

There were three causes, each with its fix:

- The query was deleted once its last batch was queued. It now stays open, and so counts and expires.
- Every stream could queue one batch of any permitted size. Unsent batches now share a fair quota of a quarter of `node.memory`. Beyond
  it, a stream sends batches of 32 KB, or waits if its client has fixed the row count. A stream keeps its reservation between batches,
  because a client that reads its streams in turn would otherwise be blocked by its own later streams.
- gRPC queues an error status behind the unsent batches, so an expiry freed nothing. The stream is now reset. gRPC has no method for
  that; it resets a stream whose context is cancelled with a `TimeoutException`.

A client whose stalled stream has expired sees a reset instead of `QUERY_EXPIRED`. The cost in speed was not measured.

Tests: `FlightLimitsTest.anUnreadStreamExpiresAndFreesItsBatch` and `unreadStreamsHoldBoundedMemoryAndBlockNoOtherStream`.
