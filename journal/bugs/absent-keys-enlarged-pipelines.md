# Absent keys enlarged the pipelines of wide Redis rows

An independent test of the connectors looked up absent keys, and then 6,000 rows of 50 KB. The replies filled the server's `maxmemory`, it evicted
1,814 keys, and the query missed them.

**Cause.** `PipelineSizes` counted an absent key as a row of 0 bytes, so pipelines grew to 256 keys.

**Fix.** Only replies with values count. So that sparse tables need not be read four keys at a time, a pipeline whose replies are mostly empty
tests the request's other keys with `HKEYS`, which transfers no values. The server's peak was then 362 MB for 330 MB of data.

Many narrow rows followed by wide ones, and `HKEYS` itself, still filled the server until [replies were measured](redis-replies-evicted-rows.md).

**Cost.** A request for a sparse table may take one more round trip; not measured.

**Test.** `RedisSourceTest.absentKeysDoNotEnlargeThePipelinesOfWideRows`.
