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
