# Layouts under power loss

**Problem.** The repository's fault scripts changed no layout, and their nodes lived on tmpfs, where a kill keeps unsynced writes. The
[earlier audit](fault-audit-of-views-and-lookups.md) had covered both with scripts that nobody could repeat.

`benchmarks/faults/layouts.py` gives each node an ext4 image, and cuts its power by shutting the file system down without flushing the journal. Two clients insert into
the tail of a table, one appends Parquet files with and without a shuffle, and one changes both tables' layouts every 8 s. Each table has a view. Every read must have
each confirmed change exactly once.

| seed | commit | nodes | faults | confirmed inserts, loads and layouts | reads | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | Before `7b5e4a77` | 2 coordinators, 3 workers | 4 kills, 2 full disks, 2 power losses of a worker and 1 of all nodes | 367, 57, 16 | 1,775 | 0 |

**Wrong at first.** After a power loss, a node found its disk still shut down. `ip netns exec` had given the surviving processes private copies of the mount, so the kernel
reused the dead file system.

## Writes, views and backups

`benchmarks/faults/backups.py` has the same disks. Sixteen clients insert below a view, two transfer balances in transactions, and one updates
the tables of a joined view. A backup starts every 15 s, onto a disk that also fills up and loses its power. At the end each confirmed backup is
restored, and its tables are checked like a read that ran during that backup. Given the previous backup's rows, the checker reported a loss in 45 of 45 cases.

Both runs had `9aa21e9a`, two coordinators and three workers, at a low priority on six cores beside two other clusters.

| seed | minutes | power losses, full disks | confirmed inserts, transactions and updates | restored backups | lost or wrong | inserts over 15 s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 20 | 37, 48 | 7,207, 713, 330 | 46 | None | 3 |
| 2 | 10 | 15, 19 | 3,319, 345, 166 | 25 | None | 13 |

Each slow insert met a coordinator's loss, after which commits wait about 7 s for its lease, and then for the backlog of sixteen writers.

**Wrong at first.** The first run passed although no backup had succeeded, because a fault was always near enough to permit the error. The script now
needs a confirmed backup beside the writes. In seed 1, a power loss brought back the file that had filled the backups' disk, so its deletion is now synced.

**Not changed.** `catalog.origin` and `catalog.copied` are not synced, so a power loss soon after a first start left them empty. The node warns, treats
its origin as unknown, and writes them again.
