# A partly read window claimed all spill space

**Found** by an independent test of [the claims of spill space](../results-above-the-spool.md) (model-run). One client read several windows in turn, each larger than the spool and `execution.spill_limit`.
The second on a node had no first page until the first was read, although neither spilled anything.

**Cause.** A window or a partitioned join claimed eight times the input of its task, up to 90% of the spill space. A claim that was made before a task had read its input stayed that large.
Memory did not count, however much of it was free.

**Fix.** Each operator reports [its own bound](../results-above-the-spool.md#smaller-claims), and a claim shrinks once that is known. Growth that would take over half of the unclaimed spill space is claimed in memory, if it fits there.

A stress test of that fix then failed one of eight windows with `MEMORY_LIMIT_EXCEEDED`: the others held the memory, so it exceeded a small spill limit. While partly read results hold more memory than a tenth
of that limit, such a query now waits, and fails only if it still does not fit after them.

**Cost.** The sort below a partitioned window hashes each row's partition keys once more. Results that deliver rows spill earlier beside a claim of memory.

**What remains.** A result still waits if the partly read ones really hold the space that it needs, or have a bound that fits neither in half of the spill space nor in 30% of the memory.

**Tests.** `DeferredResultTest`, `InputMeterTest` and `SpillSpaceTest`.
