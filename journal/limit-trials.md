# Small limits run as trials

**Problem.** D4 selects the 100 latest sales of one store and day. With ranges by store and time, they are in one file. The coordinator pruned to the store's
files, up to 30 of them, and the splits of each alternated among its three holders. So D4 started tasks on dozens of workers, each of which found its own top
100. An unordered `LIMIT 10` started all workers.

| option | why not |
| --- | --- |
| Workers share a threshold through the coordinator | They have already started. Not built |
| Run the best files, and compare the last row's key with the bounds of the others | The key may not be in the result, and joins after the limit run on a worker. Not built |
| Continue with the remaining files and a smaller limit | Each fragment's limit and offset would have to be rewritten. Not built |
| **Run the best files with a filter for the rows before all other files, and count the result** | Chosen. A full result is the answer. A short one is dropped |

The filter makes ties, NULLs, tails, overlapping loads and rows that joins drop one case: too few rows. An unordered limit is the same without a filter.
The rows of a trial wait in the root task, because a deferred result that met a full spool would otherwise be delivered early.

## Bounds at a store's boundary

A file that ends one store and begins the next has times from 00:00 to 23:59, so both files at a store's ends seemed to have its latest sale. Disjointness
cannot be assumed, because loads overlap. The writer therefore records the bounds of each range column within the least and the greatest value of the previous
one. They are stored as statistics of further columns, which are compressed and decoded on demand. A field in each file's resident record would have cost
hundreds of megabytes at 1.75M files.

## When a trial is not worth it

For `ORDER BY amount` on files in time order, every file may have the largest amount. A file counts toward a trial only if it ends before the next one starts,
so such files never give a trial. A first draft compared whole key tuples for that. Adjacent ranges often share the second at which they are cut, and the
next key, `sale_id`, then overlaps, so no file would have counted. Only the keys up to the first that varies within the file are compared now.

A trial was first admitted with the cost of the whole scan, which made `LIMIT 10` of a large table a batch query behind all others. It now has its own cost.

## Measured

D4 on all sales of three stores at full density (7.0M, 2.6M and 1.0M a day, in files of 1M rows), 12M products, two workers with one replica. The
four cores were shared with other work. Each figure is the median of 50 warm runs, for two dates. The answers of the builds were equal.

| build | rows scanned | task time, ms |
| --- | --- | --- |
| `85eea516` | 2.0M to 3.7M | 10.5 to 19.3 |
| Trials, with files ordered by subcategory, and the threshold before the join | 0.9M to 1.1M | 8.6 to 9.9 |
| The threshold also applied again within a split | 0.9M to 1.1M | 4.9 to 7.4 |

The earlier build had already skipped most files on two workers, by each worker's own threshold. That does not work with one file on each worker.

The workers of each attempt were counted on 120 workers in one process, with two replicas, for 118 of the 1,000 stores. The table was one day at 1/500 of the density, in
files of 5,000 rows, so D4 had `LIMIT 1`. Three hundred workers exceeded the test's heap.

| query | workers that scan | workers with any task |
| --- | --- | --- |
| D4 | 1 | 1 or 2 |
| D3 | 1 to 12, by the store's files | The same |
| `SELECT * ... LIMIT 10` | 1 | 1 |

D4's second worker runs the final sort and the lookups, probably because the layout moves those away from a worker whose scans have lately been slow.

## The rules at `a0f03ee6`

A `LIMIT` and `OFFSET` of up to 100,000 rows and 2 MB first runs as a *trial* on a part of its table. If the trial fills the
limit, that is the result. Otherwise its rows are dropped, and a larger trial follows, and at last the whole scan.

| query | a trial reads |
| --- | --- |
| Without `ORDER BY` | The first splits that should have four times the rows needed |
| With an `ORDER BY` that starts with columns of the table | The files whose bounds sort first, and of those only the rows that sort before every other file |

A trial is skipped if the files overlap so much that it would read over 60% of the splits, or over 65,536. Files of the tail and
of overlapping loads are read too, if their bounds sort early enough.

A file that spans two stores has the late times of one and the early times of the other, so the manifest also records the bounds
of each range column at the least and the greatest value of the previous one. A file that lacks them costs at most one needless
read.

A query has the [class](../docs/workloads.md#query-classes) of its first trial, and becomes a batch query if later ones are too
large for that class.
