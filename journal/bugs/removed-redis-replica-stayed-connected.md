# A removed Redis replica stayed connected

A review of the code found it. After `CLUSTER FORGET`, a worker kept its connection to the replica.

**Cause.** Nothing removed a `ReplicaConnection`, and each poll asked the replicas of the session's first topology.

**Fix.** A poll that every primary answers defines the members. Connections to other addresses close once their pending calls have ended, so
that closing cannot hide a takeover. An idle worker closes them at its next lookup.

**Cost.** Each poll walks the primaries' views twice more; not measured.

**Test.** `RedisTakeoverTest.aRemovedReplicaIsDisconnectedWhileTheOthersStayConnected`.
