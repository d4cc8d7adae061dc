# Redis evicted rows to buffer a worker's replies

Independent tests of [the pipeline sizes](absent-keys-enlarged-pipelines.md) found three joins that filled a server's `maxmemory`. With 16 MB of
`lookup.max_in_flight_bytes` and 24 MB free, they gave:

| join | rows before | rows now |
| --- | --- | --- |
| Hashes of 500 fields among absent keys | 2,047 of 3,000 | all |
| Such hashes without the requested field | 2,224 of 3,000 | all |
| Rows of 50 KB after narrow rows | 2,697 of 6,000 | all |

**Cause.** The size of a reply to `HMGET` was estimated from earlier rows, and that of a reply to `HKEYS` not at all.

**Fix.** `HSTRLEN` measures the string fields before `HMGET`. `HLEN` follows an empty `HMGET` and settles the absent keys. `HKEYS` is sent only
once a hash has lacked every requested field, and counts as 256 bytes for each name. `ReplyLimiter` keeps the sum of those sizes on a connection within
`lookup.max_in_flight_bytes`. A reply that the user may not measure counts as 128 KB, so that no new permission is required.

**Rejected.** `HLEN` on both sides of `HMGET` instead of `HKEYS`: it is not atomic, so it can return a row of NULLs that never existed. Scripts and
`MULTI` need permissions that a reader lacks. An exact `MEMORY USAGE` visits every field of a hash.

**What remains.** Without `HSTRLEN`, only one row at a time would be safe, which would make large joins unusable for users of earlier
releases. `RedisSourceTest.wideRowsAreNotEvictedForAUserWhoMayNotMeasureThem` is expected to fail.

**Cost.** One more round trip, and a command for each string field of each key. Seconds for 300,000 keys, as the median of three runs on four shared cores:

| columns read | before | now | before, with only `HMGET` and `HGETALL` permitted | now |
| --- | --- | --- | --- | --- |
| One number | 1.0 | 0.8 | 0.8 | 0.8 |
| One string | 0.7 | 1.5 | 0.8 | 3.2 |
| Five strings | 1.1 | 3.9 | 1.3 | 10.0 |
| One string of absent keys | 1.3 | 1.4 | 3.0 | 5.0 |
| One absent string field | 1.0 | 1.8 | 3.1 | 3.3 |

A point query took 16 ms instead of 17 ms.

**Tests.** `RedisSourceTest.absentKeysDoNotListTheFieldsOfOtherHashes`, `wideHashesWithoutTheRequestedFieldsAreNotEvicted`,
`wideRowsAfterNarrowOnesAreNotEvicted`, `narrowRowsDoNotEnlargeThePipelinesOfWideRows`, and `ReplyLimiterTest`.
