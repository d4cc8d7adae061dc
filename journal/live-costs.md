# The largest costs of the live mix

## Problem

[The first run of `live`](live-mix.md) ranked commits, product changes and the coordinator as its largest costs, without their causes.

## Method

A coordinator, three workers with `node.memory=5GB` and the client shared 8 virtual cores of a machine at a load average of 35 to 68. The tables were plain, with 12M products, 30M sales
and no aggregate cache. The causes come from flight recordings. **Each time is from one run**, so only large differences count. No run had the layout, and none checked the dashboards' answers.

## Ingestion and the coordinator

At 27,800 sales a second, the one thread for statements above 32 KB had 62% of the coordinator's samples and 77% of its 1 GB/s of allocation. Dashboards have other threads, but shared 176 collections
in 35 s, of up to 90 ms. I expected commit locks or per-version recomputation. All commit work had under 8% of the samples, and the only contended monitor of note was `SharedImage`'s, with 1.2 s. The planning delays of 600 to 700 ms were not isolated.

A loop planned, measured and encoded one `INSERT` of 700 rows and 79 KB. Each row includes the changes above it.

| change | CPU ms | MB allocated | estimated heap of the plan |
| --- | --- | --- | --- |
| None | 21.5, 23.1 | 24.9 | 1,276 KB |
| One evaluator for each pair of types in a statement's casts | 17.4, 16.8 | 15.5 | 1,276 KB |
| Plain ISO times without the regular expression | 13.8 | 13.5 | 1,276 KB |
| `VALUES` as compressed frames | 14.0 | 14.0 | 190 KB |

The frames began after 8 KB in that loop. They begin after 20 KB, so that `EXPLAIN` still counts a list of 1,000 numbers. Statements of up to 256 KB also got up to four threads, whose gain was not measured alone.

| `small-commits.py --rows 700` | before | with all four |
| --- | --- | --- |
| 40 writers in a closed loop: commits/s; p99 | 27; 2.2 to 2.6 s | 65; 0.96 s |
| The coordinator's CPU for each commit | 93 ms | 42 ms |
| 40 offered each second, beside 80 dashboards: commits/s; p99 of each 10 s | 21; 4.8 to 15.5 s, growing | 40; 0.36 to 0.53 s |
| Those dashboards' p50 / p99 | 45 / 199 ms | 32 / 84 ms |

The processes of the first column had run for 15 s and those of the second for 10 minutes, which favours the second.

## Product changes

A `MERGE` of 12,000 scattered products rewrites every file of `product`, in 6 to 8 s. Nearly all the rest builds images of the new version, on one thread of each builder, which `Throttle` held at 0.75 cores.

| cause | change | its own cost before |
| --- | --- | --- |
| The join shared an image of all row ids of the target | A large write target gets no shared image, so the source is the build side | 8 s before the rewrite |
| `RowOrder` copied and checksummed a block of 256 bytes for each number | One block cache for each reader | 28% of the builders' samples |
| After an added key, the order came from probes of the new index file, each of which verifies a block | It comes from the base index | 63% of that builder's samples. The index took 23 s before; 8 s after, but 40 s in another run |

| `MERGE`, beside dashboards | before | first two changes | all three |
| --- | --- | --- | --- |
| Only updates | 63 s; dashboard p99 171 ms | 34 s; 67 ms | Not measured |
| 2,000 of the rows are new | Not measured | 57 s; 63 ms | 80 s, as a cluster's third change |
| The two of `bench live` | 68 and 84 s; 97 ms | 69 s, and one that overlapped another `MERGE`; 91 ms | 48 and 73 s; 71 ms |

## What stands in the way

1. **Probes of an index without a resident copy**, which a section lacks when the cache's memory is full. A recording of the last build had 63% of a builder's samples in them, about 20 s for each build of a column, which
   computes the order again. The index's build could publish the order as a section, or the probes could be sorted by bucket. So 60 s is not yet met reliably.
2. **Every used column is rebuilt and compared**, also those that the statement has not assigned, and one builder takes its builds in turn. A patch should come from the statement's effects.
3. **Planning still takes 14 ms for 700 rows**, in a flat profile of lexing, binding and unifying. It was 63% of the coordinator's samples, so 200 commits a second need about three cores for it alone. Lists of literals would have to go
   from tokens straight to vectors.
4. **A late writer of `bench live` sends up to 7,000 rows at once**, and such statements still have one thread. Both runs at the full rate began on a cold cluster and never caught up: the ingestion's p99 was 62 s before and 82 s after,
   and the second, during which the host withheld cores, also refused 117 dashboards. More threads would need about 100 MB of heap each.
