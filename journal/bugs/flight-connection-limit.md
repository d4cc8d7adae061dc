# Nothing limited Flight connections

A review of the limits found that anyone who reached the Flight port could take all of a coordinator's file descriptors, because only the
HTTP port had a `ConnectionLimiter`.

Both ports now share it. A Flight stream cannot be resumed, so a connection with an authenticated call is closed last. The number of open
calls is bounded too, and divided among users. The cost was not measured.

Test: `FlightLimitsTest.theConnectionLimitClosesSilentConnectionsAndKeepsAStalledStream`.
