# Large Redis hashes ended workers

An independent test of the lookup connectors ran `EXISTS` over 256 hashes with an undeclared field of 4.5 MB. A worker ran out of heap, and
the retry ended its replica.

**Cause.** `HGETALL` tested whether a key exists, and nothing limited the replies on the heap, for declared fields either.

**Fix.** `HLEN` and `HKEYS` test existence, and `HashReply` keeps only requested values. `HLEN` alone cannot follow an empty `HMGET`: a hash
that is created in between would become a row of NULLs. `ReplyBudget` limits the values of one request and of the process, and leaves further
keys unprocessed. `PipelineSizes` adapts the keys of a pipeline to the size of their rows, so few replies are discarded.

**Cost.** A worker's first request for a set of columns takes up to two more round trips. Not measured. One row may take an eighth of the heap.

**Tests.** `RedisSourceTest.undeclaredValuesAreNotTransferred` and `aRequestLeavesTheKeysBeyondItsBudgetUnprocessed`.
