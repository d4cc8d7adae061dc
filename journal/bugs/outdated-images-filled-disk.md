# Outdated images filled the workers' disks

An independent test of the core appended to a joined table 12 times in 25 s, on workers with disks of 240 MB. The outdated versions of its image
took 145 MB, and an unrelated sort failed with `DISK_FULL` for 50 s.

Each version stayed for `broadcast.retention`, and `broadcast.disk_limit` ignores the disk's size. Unused images are now also limited to a
quarter of the free space, and above it an outdated version stays for 2 s. The same run now keeps 50 MB after 92 appends, and no sort fails.

**Cost.** On a short disk, a late query of an outdated version builds its image again, and an image that has been unused for a minute is deleted.

**Test.** `LoadedSectionTest.aShortDiskEndsTheRetentionOfOutdatedVersions`.
