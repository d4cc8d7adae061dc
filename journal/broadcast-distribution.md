# Distributing images to 1,000 workers

## Problem

In the first design (up to bb22fee), the source of a section numbered the workers as they asked and told each its ancestors
in a binary tree. Reading it against 1,000 one-core workers showed five faults:

1. Every worker connected to the source, and each section had its own tree, so connections grew with the cluster.
2. The source and half of the workers sent two copies, so a broadcast could not take less than twice one copy.
3. A parent was bypassed after 1 s of silence. Where a first packet takes seconds, every worker would end up at the source.
4. Each query listed all live workers to see whether the source was among them.
5. Any failed attempt made the coordinator forget its locations, and a dead builder made every query wait for a search of
   all workers. Only the builder holds the key column, so that search ended in a rebuild.

## Options

| option | verdict |
| --- | --- |
| A chain in order of arrival | One copy each, but a hop for each worker |
| Two trees in order of arrival | If every worker sends one copy and a parent must have arrived first, no slot is spare and the trees degenerate into chains (reasoned) |
| Trees from a hash of the image | Each subquery would open new connections |
| Two fixed trees over the addresses | Chosen |

Even and odd chunks travel through two heaps, one in ascending and one in descending order of address. The inner nodes of
one are the leaves of the other. Because a parent precedes its child in an order that no membership changes, routes from
eight coordinators with different views form no cycle, and a worker can keep a route for 30 s. Subqueries are built on 16
workers, so that those routes recur.

A fixed tree leads through workers that do not need the section. They download the stripe that they are asked for, so no
worker waits for another's query to start. A lone consumer costs about log2(workers) relays a stripe each. The file of a
query-scoped section stays for 2 s after its last use, for children that ask late; its query memory is freed at once.

## Fan-out

`DistributionBenchmark`, one run each, on a shared machine (load average 26 to 60). All workers ran in one process, in a
network namespace where `tc` limited what each sent to 10 MB/s. Receiving was not limited and cost no bandwidth of the sender.

| `broadcast.fan_out` | copies sent, at most | 63 receivers, 44 MB | 127 receivers, 22 MB |
| --- | --- | --- | --- |
| One receiver | 1 | 5.0 s | 2.6 s |
| 1: two chains | 1 | 12.4 s | 16.4 s |
| 2 (default) | 1 | 6.9 s (1.4x) | 5.1 s (2.0x) |
| 3 | 2 | 10.2 s | 6.2 s |
| 4 | 3 | 14.8 s | not run |
| Flat (calculated) | all | 315 s | 330 s |

Every worker received exactly one copy in each run. With a fan-out of 2 the excess is the time to fill the pipeline, about
three chunk times for each level, and does not depend on the size. Calculated for the 1,209 MB of all product columns, 1,000
workers and 100 MB/s, that is 12.1 s plus 0.3 s, against 10 s more for chains. Where the network uses the worker's only
core, receiving and sending add up, and the limit is twice the slowest worker's copy for any topology in which all send alike.

`ManyWorkersTest` checks the copies and the connections with 120 workers and 8 coordinators. It passes with
`-Dzaffre.test.workerCount=1000`, where a worker has at most 16 connections after six subquery images.

## Compression and parallel builds

On 300 one-core machines, all product columns took 65 s to build and 30 s to distribute. The network there uses the worker's
only core, about 8 ns for each byte in each direction. Five workers, each pinned to one core of a busy machine and newly started,
showed where the bytes go. Their loopback network is nearly free, so their times understate the gain.

| version | bytes into the busiest builder | build, s | bytes on the wire to each worker | distribution and query, s |
| --- | --- | --- | --- | --- |
| Before | 2,442 MB | 22.6, 27.4, 29.4 | 1,202 MB | 8.0, 8.2, 9.2 |
| Scans compress long text, and chunks travel compressed | 1,021 MB | 19.2 | about 780 MB | 8.6 |
| Also a builder for each string column | about 530 MB | 16.0, 16.5, 20.2 | the same | 5.6, 7.8, 9.1 |

The builder's bytes in the last row include the first chunks of other columns. The JIT compiler took 30% of all CPU time.

**Text.** The builder spent 7 s compressing `description` and 3 s staging it. Now each scan trains a symbol table on the first
rows of each split, and the builder concatenates the results. One table for the column would need a sampling plan first. Training
on 512 rows for each split took 5.4 s in all, more than the compression; on 128 rows it takes about a third of that.

**Builders.** A column names its index, so the string columns follow the index in a second round. Small tables and single
string columns keep one round.

**Wire.** The source compresses a chunk when it is first requested. A relay keeps up to 64 MB of payloads for 5 s and forwards them
without a copy or a checksum pass; for a child that lags more, it compresses again. Query-scoped sections are not compressed.
Compressed size at each Zstandard level, and the nanoseconds for each byte to compress:

| section | MB | level -1 | level 1 (chosen) | level 3 |
| --- | --- | --- | --- | --- |
| `sku` | 192 | 0.38; 2.4 | 0.25; 2.8 | 0.28; 4.9 |
| `product_name` | 357 | 0.52; 2.9 | 0.43; 3.6 | 0.39; 3.8 |
| Index | 154 | 0.78; 1.9 | 0.76; 3.1 | 0.76; 7.0 |
| `description` | 422 | 0.98; 1.7 | 0.90; 2.8 | 0.83; 8.0 |

Decompression takes about 1 ns for each byte on every worker, so a chunk that keeps over 85% travels as it is. `pwrite` instead of
stores to the mapping did not settle anything: both varied from 0.3 to 3.5 ns for each byte with the state of the free pages.

## Cost of a query whose image exists

An index and three columns, 300 workers, a throwaway loop:

| step | cost |
| --- | --- |
| Coordinator: acquire and release the descriptor | 1.4 µs, no message |
| Descriptor | 469 bytes |
| Worker: parse it, open the image, close it | 2.8 to 3.9 µs |

## Failures

The coordinator no longer checks that a source is alive, because only the two roots contact it. A worker that a source
fails reports that one section; the next attempt asks the former source, the builder and then 32 workers, and rebuilds what
none has. The first version of this forgot all sections of the source, and the 120-worker test caught it rebuilding the key
column. Chunks of a failed download are kept, since any builder produces the same bytes.

After 1 s of silence a child asks the coordinator about its parent. It moves to the next ancestor if the coordinator has lost
the parent too, and otherwise after 5 s. A relay whose own download has failed sends its children straight to the source;
retrying each ancestor would restart their downloads, which doubles the work at each level.

## Known limits

- A coordinator that first needs an image after its builder has died builds the key column again.
- A slow worker that still answers slows its descendants.
- The builder of a large subquery receives all its rows, and each relay adds a hop, so a query-scoped image above 48 KB
  costs about ten round trips more on 1,000 workers than on two.
