# Adding and draining workers

## Problem

A worker must leave without failing a query, on any coordinator, and coordinators share no connection. Killing it is not
enough: a partly delivered aggregation cannot be resumed. A worker is also more than its tasks. It may be the source of a
broadcast image, or hold the only copy of a replaced table version that a queued query has pinned.

## Options

Only the last was built; the others were rejected on paper.

| option | why not |
| --- | --- |
| A flag in the heartbeat; exit when no task runs | It misses queries between two attempts, image sources and queued queries. The flag is lost on a restart, and `table add` could assign files meanwhile. |
| Move running attempts, as on suspicion | A resume can still fail when a lookup row has changed or sort keys tie. That is acceptable after a crash, not after a command. |
| Placement by rendezvous hashing | It needs no manifest change, but balances only on average, and the hot dates are a few files. |
| The drain is a catalog generation | Chosen. |

Every query already pins a catalog from planning to its end. With the drained ids in the catalog, "may this query use the
worker?" is "does it pin a catalog in which the worker is not drained?". The worker's ordinary report carries the catalog
to each coordinator and brings that count back. Durability, the quorum and the lock against table changes come with it.
The price is that one slow export delays the drain, whether or not it uses the worker.

## Placement

`Rebalancer` walks the files in table order and balances the prefix, so every range is balanced and a second run moves
nothing. The first version of the drain balanced each replica index alone. With 4 workers and 2 replicas it gave one
worker 450 of 1,200 copies instead of 400, because a neighbour that holds the second replica cannot take the first. It now
chooses the workers by their total and then orders them, which costs no copy.

Both commands first ignored the copy sets, so an added worker shared files with every other one. Now a first copy still moves
anywhere, and the others follow it. Moving only among neighbours would copy less, but would leave four workers with a quarter
more to scan, and a query waits for its slowest worker. By calculation, two replicas cost 3 copies for every 2 before; in
`RebalancerTest` it is never more than twice as many, and no more than before with up to five workers.

The same replacement lets a table change continue when a worker dies. Repeating the whole change was simpler, but would move
nearly every file, and with `--on-workers` would publish a table without the dead worker's shard. That already happened for a
worker that was down beforehand, and is now refused.

Two older faults showed on reading the code:

- A split went to `sortedHolders[splitId % n]`. For files of one split on 4 workers, the shares work out to 1, 0, 2 and 1
  quarters. It now goes to `assignedWorkers[indexInFile % n]`.
- Surplus copies were deleted only at a moment without any query, so adding a worker to a busy cluster would never have
  freed a disk. Now only queries from before the last new holder or catalog count.

## Measured

One run on a shared machine with a load average of 70 to 90, so the times say little. Two coordinators, three workers and
a simulator ran as foreground processes with a secret, on the `small` dataset, under `bench steady --client-scale 0.1
--dashboard-rate 20` for 70 s. `add-worker` moved 10 of 34 copies in 6 s. `drain` waited for 7 earlier queries and ended
after about 45 s; the slow exports took up to 44 s to reach `SPOOLED`. No query failed or was refused, and the 68 checked
answers were right.
