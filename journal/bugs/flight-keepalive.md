# Flight connections could not detect a vanished peer

A fault run found that two Flight streams hung after their coordinator lost power. An independent test of the libraries then found that
the remedy, keepalive pings, made the server close the connection with `too_many_pings` and delete the result.

gRPC's defaults were the cause: clients send no pings, and servers permit one in five minutes. The server now permits ten a second, and
the load generator and the Python example ping every 10 s.

The server uses TCP keepalive instead of pings, because a process that is only paused answers no ping and would lose its result. While
data is unacknowledged, the kernel's retransmission timeout applies instead. The cost is one packet every 10 to 15 s on an idle connection.

Tests: `FlightLimitsTest.theServerAcceptsPingsAndProbesItsClients`, `FlightConnectionsTest`.
