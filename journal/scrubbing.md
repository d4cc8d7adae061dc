# Verifying files in the background

**Problem.** A restarted worker read all its copies at `storage.repair_rate`, through the page cache. On [30 machines](thirty-machines.md) with 12 GB each, the disks were
read at about 10 MB/s for over 18 minutes, while the page cache had 0.5 to 1.3 GB. Every read of a query verifies its own blocks, and a file's id is a hash of its content, so no
answer depends on that pass. Its only purpose is to replace a damaged copy while a replica is intact.

| option | verdict |
| --- | --- |
| No pass | A file that no query reads could lose its copies one after another |
| `posix_fadvise(DONTNEED)` after each read | It also drops the pages that queries had cached |
| Pause while there are queries | A worker in production is never idle |
| The idle I/O class | It needs the BFQ or deadline scheduler, and still fills the cache |
| **Direct I/O, at 1/64 of the rate within 30 s of a scan** | Chosen. It also verifies the disk, where the old pass could verify a cached page |

At the default rate, a busy worker reads 128 KB/s for each core, and so 11 GB in a day. The order is random, because a worker that restarts daily would otherwise never reach its last
files. A pass is repeated after seven days; a worker that never restarted used to verify nothing. A file system without direct I/O gets ordinary reads.

Only the chosen option was built. `ScrubberTest` checks the rates on an injected clock, and that a pass leaves no page in the cache. The effect on the latency was not measured by itself.
