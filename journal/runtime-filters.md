# Runtime filters

## The problem

With large broadcasts restricted, a partitioned join shuffled both inputs whole: TPC-H Q5 shuffled 60M rows of which 2M matched, and
TPC-DS Q50 30M for 21,690. `SemiJoinReduction` covered three shapes, all on one key, and none of them filtered the probe side of a
partitioned join.

## Options

| option | result |
| --- | --- |
| The build tasks of a partitioned join send filters to the probe's scans within one attempt | Not built. The fragments would no longer form a tree, and backup attempts, which replay some tasks and repeat others, would have to replay filters too |
| Exact semi joins with private images, as before, in more shapes | An index takes 13 bytes for a key, and a filter 1.6. One task builds it, and a scan cannot test it before it decodes the other columns |
| **A filter is an image, from a subquery of its own** | Chosen. It inherits the trees, leases, retries and memory accounting of images, and is complete before a scan starts, so its bounds prune files. The price is one more stage, and a second scan of the keys of a partitioned build side |

The second scan is cheaper than it seems, because it reads only keys, and is itself filtered. In TPC-H Q3, the customers' filter
reduces the orders, whose 441,000 keys then reduce 9.7M line items to 90,000. For such chains, images now start as soon as those that
they read are built; before, snapshots ran one after the other, and all other images after them.

## Where the keys come from

| source | when | why |
| --- | --- | --- |
| The shared image of a filtered dimension, as an exact semi join | It keeps at most 25% | It needs no stage, and a scan absorbs it into cached derived columns. So the plans of dashboards have no further stage |
| The join's private image | The join has one | A build side with `LIMIT`, `random()` or a lookup cannot be evaluated twice |
| A stored probe side | Under 200,000 estimated rows | The same for the other direction, such as 20 top rows that join a large table. It has the size limit of a build side, because a snapshot has none, and a wrong estimate would put a fact table on one worker |
| A subquery of a superset | Otherwise | It omits what can fail or differ. For a user of a restricted view, only the whole input may be a source: another input's error would reveal a key that the view hides |

The row estimates ignore filters, since the join's estimate already has their effect. Only the choice between broadcast and partitioning
and the rule's own costs apply them, each filter once.

## The two forms

The builder keeps a word for each key and then chooses, so a wrong estimate cannot saturate a small filter. Dense integers get a bitmap
if it is at most six times the Bloom filter. Above 8M estimated keys, the size is fixed by the estimate, and the keys are partitioned by
ranges of their hashes: each task then fills its own pages, and one worker only concatenates 256 MB at most. Merging a whole filter from
each of 4,800 tasks would have moved 4,800 times that.

Testing a bitmap took 2.3 ns for a row in one loop, and takes 1.6 ns with a vectorized pass for the indexes and a mask for 64 rows.

## Dropping a filter must not cause errors

A task that stops testing leaves half of a group, and `10 / (count(*) - 1)` may then fail on a group that the join would have dropped.
So a filter below an aggregation or a window is not dropped if anything up to its join can fail, and it then enters no union. For the
same reason, it reaches the right side of an outer or anti join only if nothing can fail. A filter can still hide the error of a row
that it removes, as a pushed condition does.

## Results

Scale factor 3, two workers, four cores of a busy machine, broadcasts limited to 10 MB. Each figure is the CPU time with the rule over
that without it, in one cluster, as the least of five alternating runs; only queries whose plan changes count. These runs preceded the
corrections below.

| queries | geometric mean | best | worst |
| --- | --- | --- | --- |
| 13 of TPC-H | 0.59 | Q17 0.21, Q21 0.30, Q3 and Q4 0.32 | Q7 1.17 |
| 31 of TPC-DS | 0.62 | Q95 0.03, Q23 0.16, Q16 0.19, Q72 0.29 | Q14 2.0, Q10 1.8, Q47 1.4 |

The next figures are the geometric means of warm wall time over DuckDB's in the same run. They include all other changes since the
release, and DuckDB's own totals varied twofold between runs.

| queries | release | now |
| --- | --- | --- |
| TPC-H, restricted | 1.53 | 1.10 |
| 17 TPC-DS queries with large joins, restricted | 2.78 | 1.37 |
| 30 analyst queries on 21M sales, with the defaults | 0.63 | 0.37 |

With the defaults and 21M sales, a window over the sales of one birth year's customers fell from 4.2 to 0.04 s, and a self-join of one
category from 0.17 to 0.08 s.

## Wrong guesses

- **A filter directly before the probe of a small image gains little.** Q7 and Q8 of TPC-H were no faster with one, so the cost of a
  test was raised, and the saving of decoding halved.
- **An exact semi join is no safe default.** In TPC-DS Q14, an unfiltered `item` on three keys removed 0.4% of the rows, and could not
  be dropped. Only a filtered dimension with one key is now probed that way.
- **A filter is not the cheapest test.** In Q10, it ran before the comparison of a packed, joined date, and the scan took 59 ms where
  those of other channels took 2 to 4. Such comparisons now come first.
- **A wrong estimate still costs the subquery.** Q47 joins a `WITH` query to itself on four keys, and builds two filters that remove 0.5%.
  Bounding the retained fraction by the ratio of the two sides' combinations did not prevent them, and was removed again.
- **A shuffle was priced at 50 ns for a row.** It takes about 100 with its join, and the lower figure left the orders of Q3 unfiltered at scale.

## At 1,000 times the statistics

These plans, for 300 workers, were not executed. No TPC-DS plan shuffles a scan of over 1 billion rows without a filter or an
aggregation before it. Eight TPC-H plans do. In Q3, Q9, Q10, Q14, Q18 and Q21, the other side has an estimated 570M to 6 billion keys,
which no filter of 256 MB holds, and the rule finds no gain for the orders of Q5 and Q13. A larger
filter would cost each worker about as much as its share of the shuffle; one partitioned like the join would save only the join.
