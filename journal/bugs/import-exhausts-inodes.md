# An import that uses the last inodes disables changes

**Found** by an independent test of disk faults.

**Symptom.** After an import had used all inodes of two of three voters, every change failed for lack of a quorum, including `table drop`.

**Cause.** `DiskReserve` reserves only bytes. A catalog write needs a new file, so the abort that would free inodes cannot commit.

**Fix.** Java does not report free inodes, so `InodeReserve` holds 16 in empty files. A copy starts only when all exist. A manifest that
cannot be created may release half of them, and the catalog all. On a disk that an earlier release has exhausted, the catalog takes the
inodes of the two history files, as it takes their blocks on a full disk.

Writing the catalog in place was rejected, because it would change the stored format. The first version created the placeholders in the
mount point of an unmounted disk, which `UnmountedDiskTest` found.

**Result.** With 200 inodes on two of three voters, `table drop` after an import of 200 files failed in 23 s, and now takes 1.3 s, also
after an upgrade of the exhausted cluster.

**Cost.** 16 empty files for each node, and one `stat` for each copy and each write of the catalog.

**Tests.** `DiskReserveTest.copiesLeaveAnInodeForTheCatalog` and `aDiskWithoutInodesOrAReserveStoresTheCatalog`. They are skipped where
private mounts are not permitted.
