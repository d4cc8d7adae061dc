# A restricted Redis user read 16 keys for each round trip

An independent test of [the measured replies](redis-replies-evicted-rows.md) joined as a user without `HSTRLEN`, through a round trip of 50 ms.

| permissions besides `HMGET` | keys | seconds before replies were measured | in the test | now |
| --- | --- | --- | --- | --- |
| `HLEN`, `HKEYS` | 250 | 0.17 | 1.06 | 0.2 |
| `HLEN`, `HKEYS` | 50,000 | 1.05 | 6.9 | 6.2 |
| `HGETALL` | 50,000 absent | 2.7 | 45 | 11.5 |

**Cause.** A pipeline ended at 2 MB, which is 16 rows of the assumed 128 KB. All commands of a request also shared 1 s, so `HMGET` left
`HGETALL` one pipeline, and the other keys were read again.

**Fix.** A pipeline of assumed sizes may use half of the free bytes of its `ReplyLimiter`. Each type of command has its own second.

**Cost.** The default `lookup.max_in_flight_bytes` admits 512 such rows for each round trip, so 50,000 need 5 s for each type of command.
Sizes learned from earlier rows would be faster, but are what made the server evict rows.

**Test.** `RedisPipelineTest.unmeasuredRowsShareOnePipelineWhileBytesAreFree`.
