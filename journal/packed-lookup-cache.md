# One word for a cached lookup row

## Problem

A worker with 4 GB has 245 MB for lookup rows and meets 20M skewed customers. A slot of 16 bytes in a table that is 42 to 70% full
held a third of them, and each of the workload's four sets of columns had its own copy. A hit also paid for sorting the batch by lock.

## Design

- **An entry is 8 bytes:** a state, a code of adaptive width for each column, and the key without the 15 bits that its bucket implies.
  Eight entries fill a cache line. A word is atomic, so readers take no lock; only a batch with misses takes the one writer lock.
- **Two buckets for each key**, with one displacement, so that a table with room evicts practically nothing.
- **Pages of 2 MB under extendible hashing.** Doubling one array would stall a one-core worker, and smaller parts get no huge pages.
- **Sets of columns share a cache** while their union fits the word. A union that does not fit, or that the store refuses, is given up.
- Rows that do not fit, such as those with string keys or unique strings, use the [partitioned tables](lookups.md) as before.

## Measurements

`LookupBenchmark` on 20M profiles, with two cores for the worker and two for the simulator. **The host was shared** (load average
20 to 30), and a random cache line cost 11 ns. One run of each build, one after the other; the ranges are its passes. CPU is the whole process's.

| measurement | before | after |
| --- | --- | --- |
| 50M skewed keys, two string columns, 245 MB, repeated: CPU a key | 93 to 115 ns | 36 to 42 ns |
| The same: keys requested from the store | 8.3 to 9.2% | 0 to 0.4% |
| The fourth pass with newly drawn keys: CPU a key; requested | 105 ns; 13.3% | 55 ns; 3.1%, still falling |
| The first pass, with an empty cache and compilation | 205 ns | 236 ns |
| 50,000 keys, 90% misses, full cache of 64 MB, warm: CPU a key | 371, 389 ns | 312, 318 ns |
| The same at 5 ms, one task: p50 | 13.5, 14.1 ms | 14.2, 14.9 ms |
| The same: p99 | 40, 47 ms | 24, 27 ms |

**The targets of 15 ns and 8 ms are missed.** Of a hit, 11 ns are cache misses, 4 the comparison and 3 the hash. A miss reads one
or two lines three times (probe, claim, store), and the connection's thread takes another 100 ns or more, much of it in system calls.

| step, each a separate run at a different load | repeated keys | burst p50 |
| --- | --- | --- |
| Scalar search of a bucket; hits unpacked to the general row format | 45 to 56 ns | 20 ms |
| Vector search; columns decoded straight from the words | 30 to 58 ns | 16.5 ms; 20 ms with a full cache |
| Claims and stores prefetch 128 keys at a time | | 14.5 to 16.6 ms with a full cache |

## Wrong guesses

- The lines that a batch of 4,096 keys has just read are not still close when it claims them: claims took 76 ns a key before they
  prefetched again.
- A profile charges the inlined prefetch loop to `matchEntries`. `-XX:CompileCommand=dontinline` separates them.
- Not built: skipping the claim and the store when a full cache mostly misses. It would save about a third of a miss, but
  send repeated keys to the store again, which is the scarcer resource.

## The version check

A cached query still needs one round trip, sent after it began. Workers waited for it between their scan and their aggregation, and
above 8 workers the coordinator waited before the start. Now an attempt assumes the last versions and commits only when the check confirms
them. A lease from the store would remove the round trip, but only our own simulator could grant one.

Medians of 400 alternating runs on two workers and 20M sales, at a load average of 49; the last two of four rounds:

| query | before | after |
| --- | --- | --- |
| D3 | 12.6, 10.7 ms | 9.6, 8.5 ms |
| D4 | 12.4, 10.8 ms | 10.0, 8.7 ms |
| D3's scan and aggregation without a join | 5.4, 4.4 ms | 5.4, 4.5 ms |

`lookup.timeout` is 11 s: above the 10 s for which an outage may fail no query, and short enough for one retry within 30 s.
