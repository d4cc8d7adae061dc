# The end of a result was cut at shutdown

Independent tests of the libraries and of the clients found it. After SIGTERM, a Flight client lost the last 16 MB of a spooled result,
and a PostgreSQL client its last row, well before the shutdown timeout.

Both protocols deleted a query once its last bytes were queued, and the coordinator exits when no query is open.

A Flight stream now keeps its query open until its send window is empty. When no query is left, the coordinator drains its connections:
gRPC shuts down gracefully, and a PostgreSQL session closes once it has answered every message. The shutdown timeout bounds both.

A Flight client that is connected but does not answer pings delays the exit by up to 10 s. The end of a stream takes one more thread
switch; that was not measured.

Tests: `FlightLimitsTest.shutdownWaitsUntilTheLastBatchIsSent`, `SessionLimitsTest.shutdownWaitsUntilTheLastRowIsSent`.
