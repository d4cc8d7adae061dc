# Prepared statements and Flight uploads exhausted the heap

An independent stress test ended a coordinator with 143 PostgreSQL sessions that each stayed below their 16 MB of prepared statements, and
with 670 open `DoPut` calls of 3 MB.

The statements were charged to `http.buffer_limit`, which can exceed the heap, and the uploads to nothing. `ClientHeap` now charges both
to the user's share of `query.heap_limit`, as well as queued PostgreSQL messages and the requests of all other Flight calls. A request
counts from its first byte until its response is sent. The first 8 KB are free, so that a user at the limit can still read and delete queries.

A first attempt charged messages to the same class as prepared statements, and so disconnected pipelining sessions as soon as the
statements had filled it. Messages now use the interactive share.

Each Flight call takes the quota's lock; that cost was not measured.

Tests: `SessionLimitsTest`, `FlightLimitsTest.openUploadsBeyondTheHeapLimitAreBusy`.
