# A paused coordinator blocked a TLS client for three minutes

An independent test of the clients found that the shell took 185 s to pass over a paused coordinator with TLS, and 49 s without.

`HttpConnections` set no handshake timeout, so the library's three minutes applied. It is now 10 s, so a slower handshake fails.

Test: `ZaffreClientTest.passesOverACoordinatorThatDoesNotAnswerTheTlsHandshake`.
