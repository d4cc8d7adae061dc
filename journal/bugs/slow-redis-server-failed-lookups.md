# A slow Redis server failed lookups

An independent test of [the measured replies](redis-replies-evicted-rows.md) ran commands of 1.5 s on another client. A lookup of three keys
failed with `LOOKUP_FAILED`, although it had taken 3 s before that change.

**Cause.** A read had grown to four sequential pipelines, but only a complete read counted as a reply. After 4 s the connection was replaced as silent.

**Fix.** Each answered pipeline counts as a reply. The lookup takes 6 to 7.5 s.

**Cost.** None. The pipelines of one read must still fit `lookup.timeout`.

**Test.** `RedisPipelineTest.aServerThatAnswersEachPipelineSlowlyKeepsItsConnection`.
