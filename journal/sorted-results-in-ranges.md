# Large sorted results in ranges

**Problem.** At full size, 3.2 A3 queries a second have 47.5M rows each, or 5.9 GB/s. That needs ten coordinators at half of their 10 Gbit/s, although an analyst
reads at most 600,000 rows. The [prefix](large-order-by.md) only made the first page early.

| option | why not |
| --- | --- |
| Produce a range only when the client needs it | A client that waits for `SPOOLED` would wait forever |
| Limit the rate of one running plan | Its workers would hold the sorted rows for minutes |
| One plan for each date | It suits only a key that follows the partitions, and not E2's `amount` |
| **Ranges of the sort key, of which the later ones share a rate** | Chosen |

The rate only admits a range, which then runs at full speed, so the workers hold nothing while it waits. A needed range is not charged, or fast exports could starve
the results that nobody reads. A bound is chosen when the range before it starts, from the sample and the rows so far, so a wrong estimate spoils only the first. It has
further keys only if the first key's value would fill half of the range. Otherwise its filter is a comparison on packed values.

The prefix's rule refused a full-size A3: its scan would have read over 16 rows for each result row. The rule now counts only the rows that a bound makes both sides scan.

The sample would also have failed there. Its stride ignored the join's filter, which would have left about ten keys. And its evenly spaced splits could all have had
the same position in their files, which are ordered by subcategory. It now takes up to 1,024 splits at irregular offsets, and omits trailing left joins.

## An abandoned result

A3 without its filter on the subcategory, so that 42.3M sales give a result of the full size: 41.8M rows. Two workers of 4 GB and a coordinator shared four busy cores.
The client fetched 1,000 to 10,000 rows a second and left after 60 s. The figures omit each cluster's first run, and include about 2.5 s of idle CPU in 60 s.

| build and rate | first page, s | received by the coordinator, MB | CPU of the workers, s | `SPOOLED` after, s |
| --- | --- | --- | --- | --- |
| `85eea516`, without the order by subcategory | 1.5, 1.6, 1.7 | 1,969 | 74, 76, 79 | 26, 28, 29 |
| Ranges, alone at the default rate | 0.16, 0.18, 0.19 | 1,907 to 1,922 | 33, 33, 34 | 13, 13, 15 |
| Ranges at 8MB, one query's share at full size with four coordinators | 0.36, 0.39, 0.42 | 454, 454, 592 | 12.5, 13.0, 15.6 | Never |
| Only the needed ranges, for 1,000 and 10,000 rows a second | 0.50, 0.53 | 17, 53 | 3.2, 3.7 | Never |

No fetch took over 70 ms. The lone result was bound by the four cores. The second row also has other changes since `85eea516`. Its ranges fit in memory, which I take
to be most of its gain, but I did not separate them.

Sixteen such clients of a 7.5M-row E2 shared a rate of 20MB for 44 s. They caused 934 MB, of which the rate and its burst allow 920, and each got 56 or 75 MB. No fetch after the first
took over 80 ms. With a worker of three killed 0.3, 1, 2 or 3 s into that query, the result had the same bytes as without a fault.

By these figures, each of four coordinators receives 419 MB/s of later ranges, at most 42 MB/s of needed ones, and about 35 MB/s of exports by the mix's rates. That is 40% of
its link. It is a model: no run had the full mix.

## E2's regression

E2 had become [14% slower](delivery-modes.md) when sorts began to break ties by their other columns. The sorter filled its 63-bit words with those keys, at one pass over the
rows for each, although `amount` and `sale_id` had left no tie. It now stops once the words have six more bits than the row count needs. The other suspect, the
coordinator's decoding of each frame's last rows, stays: the coordinator's CPU is 0.01 to 0.06 s above that of `64e145e1`.

E2 over 5.0M of 30M sales, on three clusters that ran alternately on the same four cores. Each figure is the median of six runs, and there were two series.

| build | `SPOOLED` and released, ms | first page, ms | CPU of the workers, s |
| --- | --- | --- | --- |
| `64e145e1` | 751, 671 | 108, 98 | 2.06, 1.88 |
| Ranges | 853, 722 | 85, 78 | 2.11, 1.99 |
| Ranges, and fewer packed keys | 731, 675 | 72, 84 | 2.06, 1.88 |

Over 14.9M rows, `64e145e1` took 2,963 ms and 8.9 s of CPU, and the last build 1,791 ms and 5.6 s.

## The sizes of ranges at `a0f03ee6`

The first range has about 250,000 rows. Each later one has four times as many, up to one second of `spool.background_rate` or a
twelfth of the result, whichever is more. Users share that rate by their priorities. The ranges may scan at most half of the rows
twice, plus 16 for each result row; once they have used that up, the next range is the last. An aggregation or a subquery in the
input would run again for each range, so such a sort has none. A query's progress counts the splits of the whole scan, in
proportion to the ranges that are done, and a drain does not wait between ranges.

## On 300 machines

With seven days and 1/16 of the rates, an A3 took 168 s of `worker_cpu_ms`, where the slices predict 18, and analysts' first pages had a p99 of 7 s. No profile of those queries exists, so the
causes below come from the code.

| cause | response |
| --- | --- |
| That figure is elapsed time, which includes preemption. A1 and A2 were three to four times their slices too | None |
| Above 64 workers a range shuffle has two hops, so each wide row is encoded once more, in about 6,000 streams for each range. The slices have one worker | None. Joining the strings after the shuffle would halve the bytes |
| The coordinators had their full `spool.background_rate` for 1/16 of the queries, so they produced every unread range instead of about 28% | Scale that setting in such a test |
| A coordinator of a large cluster runs four batch attempts. A new A3 needs two in a row, for its sample and its first range, and queued behind the unneeded ranges of earlier ones | Unneeded ranges now hold at most half of those permits |

Files that span a bound are visited by both ranges, which made 17 billion rows count as 30. A visit reads only two blocks' times, so that was not changed.
