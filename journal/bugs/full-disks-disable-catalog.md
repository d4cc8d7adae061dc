# An import that filled the disks disabled the catalog

**Found by** an independent test of table changes, with 16 MB disks. After an oversized `table add`, every query was `BUSY` and
`table drop` failed, also after restarts.

**Cause.** Data files took the voters' last blocks. Each write of the log needs a new file, so the abort that permits the
deletion of those files could not commit.

**Fix.** Copies and conversions leave a `DiskReserve`. For a disk that is already full, a voter moves its two garbage-collection
histories to memory, which frees blocks for the log, and writes them again after the next collection. A crash in between only
makes it retain unknown files. Deleting apparently uncommitted data files was rejected: no single node knows that they are.
A worker now also skips the remaining copies of a change once one has failed.

**Cost.** A sixteenth of each disk, at most 256 MB. The histories free two blocks; a full disk with a larger log needs
some space freed by the operator.

**Test.** `DiskReserveTest`.
