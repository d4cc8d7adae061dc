# A log of commands instead of a register

## Problem

Each Raft entry was the whole catalog, applied by compare and set. Coordinators conflicted on unrelated tables, and an arbiter on the
leader kept them from starving each other. A voter's file held up to ten copies of the catalog and was rewritten for each entry, and each
lease renewal returned another copy. A command that changed nothing committed nothing, so a terminated command could take effect after it.

## Design

The state machine is a map of text entries with `Begin`, `Commit`, `Abort` and `Register`. It knows no kind of entry; `EntryKind` decodes them.

| question | options | choice |
| --- | --- | --- |
| What a commit expects | A version in each entry needs tombstones for absent names, and their cleanup. A hash of the value misses an add followed by a drop, and cannot fence | The generation of the last write of each key within the last 128 batches. An older commit is refused and sent again. The same map gives the delta for a coordinator |
| Exactly once | A ring of recent commit ids gives no guarantee. With a status for each change, a repeated `Begin` reopens an ended one | One batch at a time for each coordinator, which names its predecessor. The receipt of the last batch lists the committed change ids |
| Commuting appends | A list of appended parts in the log would commute inside the state machine, but a load numbers its sources and checks the load history at its commit, so it needs the latest version anyway | The transaction applies the stored files to the latest version again, after checking the table's id |
| The disk | Appending records to `catalog` saves a sync, but an earlier release would take that file for a damaged one and start without a catalog | A snapshot file every 32 entries, and a small log file that is replaced atomically |
| Long lists of manifest blobs | Content-defined chunks as separate entries | The entry names only the manifest's root |

Only the chosen options were built. A snapshot still costs every table, once in 32 entries.

## Measurements

Two coordinators and three workers on four cores of a busy machine, with 500 tables of one row. Five `table append` commands of one row in
each of three runs, alternating with release 64e145e1. Bytes are the sums of `/proc/PID/io` of all nodes, so they include data files and
heartbeats. Times include the command's JVM. The new build also has packed manifests and the load history, which were not measured apart.

| for each append | register | commands |
| --- | --- | --- |
| Bytes written to sockets and files | 7,611, 7,591, 7,458 KB | 143, 142, 140 KB |
| Bytes written to disk | 3,468, 3,418, 3,520 KB | 224, 222, 283 KB |
| Median time | 1.54, 1.45, 1.22 s | 1.13, 1.10, 0.94 s |
| Worst time | 3.86, 3.94, 3.42 s | 1.25, 1.71, 1.50 s |

With 5,000 tables, the release's `cluster start` had not returned after 280 s. The new one took 98 s, and an append then wrote 351 KB (one run).

## What failed

- With writes of 1 s, four coordinators made the leader lose its term: it synced once for each batch, and sent no heartbeat meanwhile.
  The first guess was repeated requests; answering those by a read did not help. Batches that arrive during a round now share the next.
- A commit that only fenced ended its change, but an append whose table had changed its layout continued with the same change. Only a commit
  that writes an entry ends one now.
- A change of the voters sent every entry to every worker, which took 14% of a coordinator's CPU with 300 workers and 5,000 tables.
  Workers that do not vote now receive the group without entries. That run was not repeated.

## The commands and leases at `a0f03ee6`

The catalog is a map of entries, one for each table, [materialized view](../docs/views.md), worker and imported source. The log
holds commands, which every voter validates:

| command | effect |
| --- | --- |
| `Begin` | Opens a change. While it is open, no node deletes the files that it stores |
| `Commit` | Writes any number of entries at once, unless the change was aborted or another commit has written an entry that this one used |
| `Abort` | Ends a change for good, after a failure or the loss of its coordinator |

So changes of different tables never conflict, and a commit sends and stores only the entries that it changes. Concurrent commands
share disk writes. After a conflict, an append is applied to the table's new version without storing its files again. A command
that changes nothing, such as a delete that finds no row, still counts as a write of its table: a command that was terminated
earlier cannot take effect after it.

A node keeps a snapshot in `tables/catalog`, and up to about 32 later log entries in `tables/catalog.log`.

If the responsive voters name two racks or more, a change also waits until voters of two racks have stored its manifest and its
log entry. A rack that stores neither within 3 s counts as lost. The timeouts of elections grow with the time that the voters take
to write their logs.

A coordinator plans from its own copy of the catalog, without a round trip, while it has a lease. The lease lasts 7 s, and a
majority of the voters renew it twice a second, also without a leader and without a write to their disks. A change is confirmed
once every lease holder uses it or its lease has expired. The voters relay that exchange between coordinators that cannot reach
each other. A writer that counts on an expiry first has a majority stop renewing the leases that lack its change.

The loss of a coordinator that leads costs a change both waits, about 10.5 s, before its own CPU time. Neither can be skipped,
because a coordinator that is merely cut off keeps its lease. So on a machine whose cores are oversubscribed several times, the
first changes after a start or such a loss take over 15 s.

The voters cannot resume an interrupted recovery by themselves: if its coordinator is merely paused or cut off, it continues from
the logs that it has read, and their later changes would be lost. Each node records the last 200 groups of voters, and so can tell
which changes two histories share. With `storage.founding=on`, the first coordinator waits 15 s more for a coordinator whose port
is closed.
