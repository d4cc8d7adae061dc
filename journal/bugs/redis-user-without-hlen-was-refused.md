# A Redis user without HLEN was refused

An independent test of [the measured replies](redis-replies-evicted-rows.md) ran queries with every subset of the hash commands. With only
`HMGET` and `HKEYS`, an absent key failed with `NOPERM`.

**Cause.** A refusal of `HLEN` led straight to `HGETALL`.

**Fix.** It leads to `HKEYS`, and a refusal of that to `HGETALL`.

**Cost.** One more round trip for a user who has neither `HLEN` nor `HKEYS`.

**Test.** `RedisPipelineTest.aRestrictedUserTellsAMissingFieldFromAMissingHash`.
