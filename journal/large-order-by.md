# A large ORDER BY: merge or range partitions

Both designs are built; `sort.strategy` selects one.

- **Merge:** each task sorts its own rows, and the root merges the streams (through inner nodes above `exchange.fan_in`).
  The rows cross the network once, but one thread decodes, merges and encodes all of them.
- **Range:** a sample from a few splits gives the bounds, the rows are partitioned by them, each reducer sorts one range,
  and the root appends the ranges' frames without decoding. Reducers encode ahead while memory allows. The rows cross the
  network twice.

Measured with E2 over 13.6M rows (405 MB of frames), on three workers of three threads. Each node had its own network
namespace, and the cap was a token bucket on each node's link, in both directions. Two coordinators, one for each design, ran
alternately, three times each. Seconds from submission:

| link | design | first page | `SPOOLED` |
| --- | --- | --- | --- |
| Uncapped | Range | 0.5, 0.5, 0.5 | 0.9, 1.0, 0.9 |
| Uncapped | Merge | 0.4, 0.4, 0.4 | 2.1, 2.1, 2.1 |
| 100 MB/s | Range | 1.2, 1.2, 1.2 | 5.6, 5.6, 5.7 |
| 100 MB/s | Merge | 0.5, 0.5, 0.5 | 5.1, 5.0, 5.1 |

The merge is bound by its one thread, at 8M rows/s. On the capped link both wait 4.2 s for the coordinator's link, and the
range design adds its shuffle, which shrinks as workers are added.

Chosen: range from 1M estimated rows on, where the sort reads a scan, since it wins by 2.2 times or loses by 11%. Merge stays
for smaller results and for sorts above an aggregation, whose sample would cost the whole aggregation again.
