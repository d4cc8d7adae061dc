# Shuffles with a reducer for each core

## Problem

`exchange.max_partitions` bounded the tasks of a shuffle as well as its peers. Tests on one-core workers hid that. `TaskLayout` gave
2,400M rows these reducers, and a load one reader for each worker:

| workers × cores | 30 × 16 | 300 × 1 | 300 × 16 | 1,000 × 1 |
| --- | --- | --- | --- | --- |
| Hash shuffle or load, before | 60 | 288 | 576 | 992 |
| Sort, before | 60 | 63 | 63 | 62 |
| All three, now | 480 | 288 | 4,800 | 992 |
| Streams now | 22,080 | 11,916 | 873,600 | 62,744 |
| Streams between every pair of tasks | 230,400 | 86,400 | 23,040,000 | 992,000 |
| Deriving the layout on a node, ms | 0.2 | 0.2 | 0.8 | 0.4 |

These are counts of the layout. No cluster of that size has run it.

## Options

Only the last was built; the figures of the others are calculated for 300 × 16 cores.

| option | verdict |
| --- | --- |
| Lift the limit | Every relay task sends to 512 tasks, and a flat cluster of 64 × 16 has a million streams |
| Producers make a frame for each reducer, and relays forward | A pair of tasks has 104 rows, so there are 23M frames. Kept where a pair has 1,000 rows |
| One stream for each pair of workers, which their tasks share | It needs locks and credit across tasks, a third partitioning at the receiver, and another form of retained output |
| Channels: a relay task owns a share of the keys, and has one reducer on each worker of its column | Chosen. A task has 150 + 32 streams. Streams, credits, backups and the check of splits are unchanged |

On a flat cluster the relays are on the producer's own worker. That is how its tasks share streams: 16 for each peer instead of 256.
Local frames are not compressed, so that hop is the cheap one. Each relay and reducer of a channel is a group of one task, which
keeps sorted ranges in order without another kind of input index.

## Sizes

- Beyond 64 streams, a producer needs 1,000 rows for each. So messages follow the rows, and a shuffle of up to 3M rows has as many
  tasks as before, as has one of 20M on 300 workers (`TaskLayoutTest`).
- 300 workers form rows of 9 or 10. The 12 tenth workers had no reducers. Their 192 cores now fill six more channels of 32. With one
  core each they fill none, so up to a third of 95 one-core workers still have no reducer.
- The coordinator reads sorted ranges one after the other. Beyond 64, each has at least 400,000 rows, and sends nothing until it is
  read; the first frames of 4,800 would be over 1 GB (calculated). That costs one round trip, and replaces the slow start of its window.
- The sample of a sort had 4,096 keys from 64 splits. It grows with the rows, up to 32 times, or 8 times for strings.
- An aggregation is partitioned once its groups from up to 32 workers exceed 200,000. Its reducers follow the rows that leave the
  relays, and no longer those that enter them.
- A load has a reader for each core, if that has 250,000 rows. Every worker still decodes the fragment of every reader. I did not
  measure that at 4,800; sending each worker only its own is the next step.

## Wrong estimates

Repartitioning a gather while it runs needs reducers that start late, and a hand-over of the final task's groups. It was not built.
Instead, a shuffle is planned for at least a thousandth of the rows that its scans read after pruning, or of its key's values if
those are fewer. With even keys, a reducer then gets at most 100M rows however wrong a filter's estimate is, until every core has one.
A gather gets at most 50M groups. A join that multiplies its rows beyond the estimate is not covered. A hundredth would bound tasks
more tightly, but would give a selective query over one day 240 reducers instead of 24.

## Joins of inputs with the same buckets

Only the largest scan stayed on its workers. The planner now also names the other inputs that are placed by the same keys: scans, and
aggregations that are themselves bucket-local. Each attempt keeps those local on every worker whose buckets agree, so a tail, a move or a
lost worker affects only some producers. Two tables never agreed, because their buckets started at a worker that depended on their
names. That offset now applies only where the buckets do not load all workers equally. Existing tables keep their workers.

The cost model does not yet prefer such a join to a broadcast.
