# Absent keys enlarged the pipelines of wide Redis rows

An independent test of the connectors looked up absent keys, and then 6,000 rows of 50 KB. The replies filled the server's `maxmemory`, it evicted
1,814 keys, and the query missed them.

**Cause.** `PipelineSizes` counted an absent key as a row of 0 bytes, so pipelines grew to 256 keys.

**Fix.** Only replies with values count. So that sparse tables need not be read four keys at a time, a pipeline whose replies are mostly empty
tests the request's other keys with `HKEYS`, which transfers no values. The server's peak was then 362 MB for 330 MB of data.

**What remains.** Many narrow rows followed by wide ones still enlarge pipelines, and a user who may not run `HKEYS` gets `HGETALL`. An exact bound
needs `HSTRLEN` before every read, which doubles the round trips and needs another permission. That was not tried.

**Cost.** A request for a sparse table may take one more round trip; not measured.

**Tests.** `RedisSourceTest.absentKeysDoNotEnlargeThePipelinesOfWideRows`; `narrowRowsDoNotEnlargeThePipelinesOfWideRows` is expected to fail.
