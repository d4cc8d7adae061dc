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
