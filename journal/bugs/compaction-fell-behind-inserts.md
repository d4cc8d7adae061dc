# Compaction fell behind eight inserts a second

**Found** as a known issue of the previous release, and reproduced with 20 single-row inserts a second through two coordinators: two workers had 1,466, 3,205 and
4,906 files on their disks after 30, 60 and 90 s.

**Cause.** A round merged one group of at most 16 files on each worker, every 5 s. Its commit could also lose to another coordinator's appends without end.

**Fix.** A round merges every due group, the smallest files first, up to 64 groups and about four files' worth of rows on each worker. Its commit
[gets a turn](../table-reservations.md).

With 16 to 20 inserts a second, the table had 25 to 110 files over 150 s. With 7 to 20 a second and a view, it had 37 to 177 over 390 s. Neither had a trend. No longer run was made.

**Cost.** A round can use several of a worker's cores at once. The pause after it is still three times its duration.

**Test.** `CompactionTest`.
