# An append just after an unmount wrote below the mount point

**Found** by an independent test of disk faults.

**Symptom.** An append in the seconds after a worker's disk was unmounted was confirmed. The next mount hid its files, and queries of a
table with one replica failed.

**Cause.** Only the periodic probe compared the device of `tables/`. Until five probes had failed, writes created the directory again.

**Fix.** A worker's `StorageDirectory` compares the device before and after each write, including those of the catalog.

**Cost.** A few more metadata calls for each written file; not measured.

**Test.** `UnmountedDiskTest`.
