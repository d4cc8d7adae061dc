# A string filter made a lookup join UNSUPPORTED

An independent test of lookup tables joined 300,000 rows to a Redis table with `WHERE segment = 'gold'`. The query failed with "The lookup
table cannot be scanned", and passed with 2,000 rows.

**Cause.** `SemiJoinReduction.reduceByStringFilter` took the lookup table for a stored dimension, and added a scan of it.

**Fix.** The rule skips lookup tables, as the other rules of that class do.

**Cost.** None: every such plan was refused.

**Test.** `RepeatedLookupTest.aStringFilterAddsNoScanOfTheLookupTable`.
