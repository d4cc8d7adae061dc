# Two local clusters chose the same port

**Found by** a failure of `JoinTrafficIT` beside other integration tests.

**How it showed.** `cluster start --port 0` failed with "Address already in use", and a node of another cluster had the port.

**Cause.** The command picks random ports on which nothing listens, but its nodes bind them only seconds later.

**Fix.** It holds the UDP port of each number until it ends, and skips those that are held. A port is still unclaimed while its node is down.

**Test.** `PortsTest.freePortsAreNotChosenTwiceBeforeTheirNodesListen`.
