# Keeping rows in two racks

Fault tests lost rows in three ways although only one rack was lost: a [rewrite](bugs/rewrites-left-second-rack.md) left the second rack, a
[repair](bugs/hash-files-stayed-in-one-rack.md) waited for one worker, and the [coordinator](bugs/full-coordinator-stopped-maintenance.md) that
repairs had a full disk. The first had been fixed once already, in one caller.

`RackPolicy` now decides whether rows span racks, and it is asked at the three points where a copy can be given up:

| point | covers |
| --- | --- |
| `WorkerCalls.evacuateReplacements`, before each commit of replaced files | Compaction, tails, layout changes, renamed columns, `UPDATE`, `DELETE` and `MERGE` |
| `PlacementWriter.selectWorkers`, for each move | Drains, additions, repairs and the return of a file to its bucket |
| `WorkerReports.findGarbage` | Surplus copies, including those that a failed repair or a returning rack has |

New rows, the rows of `table replace` and `table sync`, whose source is outside, and the states of materialized views, which are computed
again, are stored in whichever racks have space and repaired afterwards.

## Options

None of the rejected ones was built.

| option | result |
| --- | --- |
| Check when a file is written | Misses a worker that is lost between the write and the commit, which may be a long transaction |
| Refuse at the commit | Fails a transaction that began during an outage that has ended. The commit therefore first tries to copy the file |
| Refuse every rewrite that loses a rack | With two racks, no `UPDATE` or `DELETE` would work during an outage or an upgrade by racks |
| Keep the old file in the absent rack, with a record of the deleted rows | Loses nothing and refuses nothing, but needs deletion vectors, which the format lacks |
| **Refuse, except a row change or drain while no other rack is connected** | Chosen |

A full rack and an absent one differ. With a full one, no rack has been lost yet, so the promise that a rack's loss loses nothing still applies,
and it outweighs the promise that a full disk fails no statement. With an absent one, the cluster is already surviving that loss. What remains is
that a row change during the outage leaves the other rows of its files in one rack until the repair, so the loss of that rack too loses them,
even if the first returns intact.

## Why no design keeps both promises

The promises are that one full or lost worker fails no statement, and that the loss of a rack loses nothing that was confirmed. Let rack b have one worker, which is absent or has space for n more bytes,
and let an `UPDATE` set values that take more than n bytes. If the statement fails or waits, the first promise is broken. If it is confirmed, rack b cannot have the new values, so the loss of rack a breaks the second.
For an absent worker n is 0, so this holds for a one-row `DELETE` too: rack b is the same whether or not it has happened. Only a further worker outside rack a keeps both.

That argument covers the changed rows, not the unchanged rows of their files. Deletion vectors would keep those in rack b, and so reduce both cases to that of an `INSERT`. They would need a new manifest format, and a change to
every scan, bound, count, view and backup, and were not built. Keeping the replaced files in rack b without them serves no query, because they have the deleted rows. A layout change has no such remedy: its output is a new copy of every row.

## Row changes now wait too

The exception for row changes is gone. It was the only way in which a statement lowered the redundancy of rows that it did not change:
a one-row `DELETE` put a million other rows into one rack, and the returning rack then deleted its older copies before the repair.
A row change now waits for the first 16 s of an outage, outside the commit lock, which covers a restart by racks. After that it is
refused until the rack returns or is drained. Appends continue, and a cluster of three racks never waits.

Keeping the replaced files in the absent rack was considered again. They could only serve with a record of the deleted rows, and
that record would itself be in the surviving rack alone.

## Wrong guesses

- Treating every absent worker as one of another rack, as the earlier fix did, made `ALTER TABLE SET` fail after one worker's loss in a cluster
  whose workers all name the same rack. A coordinator now remembers the racks that it has seen. It also [stores them](bugs/rewrites-refused-in-short-outage.md) for its restart.
- An `UPDATE` of every row of a file replaces it by nothing and appends the new versions, so appended files count as outputs of the removed ones.
- Refusing a drain because the other rack is full is wrong if that rack has a copy already. The move keeps that copy.
