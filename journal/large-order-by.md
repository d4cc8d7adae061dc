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

## The first page

Problem: under load, the first page of a 50M-row sorted export took 16 to 21 s. Every row is joined, looked up, exchanged and
buffered before the first is known: about 400 ns of CPU for each row, in a profile where no method has over 14%. Tuning cannot
gain the factor of four, and a priority for the first range's reducer would save only the other ranges' final sorts.

Change: the sample gives the value of the first key before which about 250,000 rows sort. The plan runs twice, with
complementary filters in its scan, and the spool takes both results in turn (`SortPrefix`). A top-N as the first part would need
no sample, but could not separate ties. Dropping the prefix from a second run of the whole plan would fail whenever a lookup row
has changed in between. A plan that scans over 16 rows for each result row is not divided, since it would pay for its scan twice.

E2 over 19.8M rows, on two workers of two threads and 614 MB, three warm runs each, at a load average of about 50:

| | first page, ms | worker CPU until then, s | worker CPU in all, s |
| --- | --- | --- | --- |
| One plan | 3,571, 2,689, 2,456 | 9.4, 9.0, 8.7 | 13.4, 12.2, 12.8 |
| Prefix first | 148, 160, 169 | 0.5, 0.6, 0.4 | 14.9, 12.5, 13.6 |

A client that reads faster than the remainder is sorted waits after the prefix instead of before it.
