# Joins after range shuffles

**Problem.** On 300 workers, A3 shuffled its 37M joined rows over two hops, and the network charges a worker's core. Every worker also looked up its own few
customers, so the first page waited for the slowest of 300 sets of cache misses.

| option | verdict |
| --- | --- |
| Produce no range that nobody reads | A result must become `SPOOLED` without a reader. `spool.background_rate` bounds that work |
| Merge 300 sorted streams on the coordinator | One hop, but it decodes and encodes every row in one thread. Not built |
| **Shuffle and sort the keys, and join afterwards** | Chosen where it halves the estimated row |

`DeferredSteps` moves a chain's last left joins and lookups behind the sort. One inner join moves too, and leaves a semi join before the shuffle. The first range's
lookups then come from its few reducers, in large batches. The sort breaks ties by all shuffled columns, so the result resumes by position.

A3 over one category of 48M sales has 1.17M rows. It ran on three workers with one thread each, with `exchange.fan_in` and `exchange.max_partitions` at 2, alternately on a
heavily shared machine. The effect on a large cluster's lookups was not measured.

| measure | `922f5f97` | joins after the sort | that, and sampled ties |
| --- | --- | --- | --- |
| Bytes of one hop | 47 MB | 18 MB | 18 MB |
| Bytes that the workers sent | 96 MB | | 63 MB |
| The workers' CPU, s | 1.25, 1.49, 1.84 | | 0.97, 0.62, 1.06 |
| The same with the default settings | 1.68, 1.47 | 1.39, 1.29 | |

E2's strings are short. Deferring them raised its hop from 55 to 64 MB at equal CPU, hence the condition.

## Sampled ties

The sorter leaves out further keys once its words have six more bits than the row count needs. Times in whole seconds have 34 bits but few values, so it then compared
rows one by one. It now first looks for ties in a sample of four times the square root of the rows. Sorting fell from 18 to 7% of A3's profile.
