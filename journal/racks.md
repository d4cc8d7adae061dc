# Replica count and racks

With two copies and four neighbors, 1,000 workers have 2,000 pairs that hold every copy of some file. Ten random failures
hit one of them with a probability of 17%. Racks were left to the operator's choice of worker ids.

| placement, 1,000 workers, 10 lost | combinations | chance of a lost file (computed) |
| --- | --- | --- |
| 2 copies, 4 neighbors | 2,000 | 17% |
| 3 copies on random workers, a million files | about 1,000,000 | 51% |
| 3 copies in fixed groups of three | 333 | 0.02%, but a slow worker's work moves to only two peers |
| **3 copies, 4 neighbors** | 4,000 | 0.29%; eight peers |

`CopySetsTest` counts the combinations of a real placement. Three copies are the default from 16 workers on. `cluster start`
keeps two, because its workers share one disk.

The ring spaces each rack's workers evenly, and a copy set is a worker and its nearest neighbors in other racks. Every
selection from a copy set then spans racks, so imports, drains and additions needed almost no rack logic of their own. The
alternative, not built, was to repair a selection afterwards when it fell within one rack. It balances unequal racks better
at three copies, but the rebalancer would move those copies back into the copy set on every `add-worker`. The cost of the
choice: with two racks of 60 and 40 workers, those of the smaller one hold 4 shares each and the others 2.3.

## Transient errors

Any failed read used to withdraw a copy, and any failed read of an index or manifest meant "absent". The JDK has no error
numbers, and its messages follow the locale, so the rule uses the exception's class: a failed open of a file that exists, or a
closed channel, says nothing about the content. A failed `read` still withdraws the copy, because a bad sector would otherwise
never be repaired. The copy stays on disk, and is held again if it verifies.

## Placement and repair at `a0f03ee6`

The connected workers form a ring in which the racks alternate. A file's first copy is on the worker that imported it, or on the
next one in turn. Its other copies rotate over that worker's four nearest neighbors in other racks. So a worker shares files with
about four peers at two replicas and eight at three, whatever the cluster's size. When `add-worker` or `drain` moves a file's
first copy, the others follow it to its new neighbors.

| event | effect |
| --- | --- |
| A write | Each file goes to the workers of its bucket |
| A drain, an addition or a rack repair | Whole buckets move, balanced for each table, and the manifest's map changes with them |
| A worker of a bucket is absent or full during a write | Another worker gets that copy. Once the first is back, the file is moved to it, within `storage.repair_rate` |
| A worker stays away | The files of each of its buckets get the same substitute |

| event | effect |
| --- | --- |
| A read fails a checksum, or the copy is gone | The worker withdraws the copy before the scan or the transfer to another worker fails, and replaces it from a replica. |
| A file cannot be opened, as without free file descriptors | Nothing is withdrawn or deleted. The query reads a replica. |
| A copy stays missing, or cannot be opened, on a working disk | It is withdrawn and replaced `storage.disk_timeout` after a read or a probe has noticed it. A node probes 512 files in each such period, and all of them once one is missing. |
| A running node's catalog, manifests or indexes are deleted | It writes or copies them again when a probe notices it. |
| A worker's disk is unmounted | It counts as failing while `tables/` is on another device than at the start, and writes there fail at once. Restart the worker after replacing its disk. |
| A worker's disk keeps failing, or stalls | After `storage.disk_timeout` its `/health` fails and it counts as absent, until the disk works again. After slow writes, one may take twice that time. While other calls complete, a read may take three times as long, and a write six times. If the worker has a file's last copy and reads do not stall, it serves that file until it is copied; while its writes stall, a join that needs a new image there fails. |
| A worker starts | It lists its files, verifies them for at most `storage.verification_timeout`, and copies what it lacks before `/health` succeeds. The verification then continues in the background; every read verifies its own blocks. |
| A worker stays away | Its neighbors copy its files at up to `storage.repair_rate`, and delete them after its return, once the earlier queries have ended. |
| A worker is [added or drained](../docs/deployment.md#adding-a-worker) | A change like any other: the manifests assign files to other workers, and the table versions stay the same. About as many workers receive files at a time as there are sources, and at least eight. |
| A worker is lost during a change | Its files go to other workers. The change fails, and changes nothing, only if fewer workers than replicas remain, or if the worker had a file's only copy. |
| A disk is nearly full, or has no free inodes | Table files leave a sixteenth of it, at most 256 MB, and 16 inodes (the empty `tables/*.reserve` files) to the catalog. The worker stays ready, and gives up its [vote](../docs/catalog.md#voters). Its neighbors copy the files that it has no space for. Repairs, drains and changes use other workers, or fail; `table drop` still works. |
| The coordinator of a command stops responding | After 20 s the command fails, and reports its change as [in doubt](../docs/catalog.md#leases). |
