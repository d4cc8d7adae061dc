# After a rolling restart with another `key_prefix` or database, the former rows stayed

**Found by** independent testing of the lookups (model-run). Up to all joined rows were those of keys that no node's file named.

**Cause.** Workers exchange cached rows if their change streams have the same id, which named only the Redis servers. A restarted
worker refilled its cache from its peers, and passed the rows on to those that restarted after it.

**Fix.** The id includes a hash of the database, the key prefix and the key column. A worker empties its caches when its stream's id
changes, and does not cache a row that it has read under a stream of other keys.

**Cost.** The upgrade changes every stream's id, so it empties the lookup caches once. That also removes the rows that this bug has left.

**Test.** `RedisChangeStreamTest.nodesShareRowsOnlyIfTheyReadTheSameKeys`.
