# Half-open Redis connections failed a query

An independent test of the clients and connectors discarded the bytes of established connections, while Redis answered every new one. A
lookup failed after 22 s.

**Cause.** A connection was replaced only when an attempt had used all of `lookup.timeout`, so no retry followed.

**Fix.** A connection with waiting requests is replaced after 4 s without a reply, once until the next reply, so that a slow server can
still answer. A handshake has the same limit. The query now takes 4.1 s.

**Cost.** A server that is blocked for over 4 s gets its requests again.

**Test.** `RedisSourceTest.aSilentConnectionIsReplacedBeforeTheLookupTimesOut`.
