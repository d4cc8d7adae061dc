# A query that Redis refused failed other queries

An independent test of the clients and connectors repeated a query of keys that the user's ACL forbids. Six of ten permitted queries failed
after 17 to 22 s.

**Cause.** Each `NOPERM` reply closed the worker's shared connection.

**Fix.** That reply keeps an open connection. None of the ten fails, and each takes 0.1 s or less.

**Cost.** None.

**Test.** `RedisPipelineTest.aRefusedKeyDoesNotCloseTheSharedConnection`.
