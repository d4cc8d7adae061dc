# Backups that can be restored

Problem: a backup that exited with 0 could fail its restore, and `--keep` could delete what another backup needed. Independent testing showed
both with a truncated index, a failed `stat` and a started copy; `bugs/` has each case.

## Objects that earlier backups wrote

| option | what it misses | cost for each backup |
| --- | --- | --- |
| Compare sizes, and record that of each index | All damage that keeps the size | A listing |
| Record each object's ETag or inode status, and read the changed ones | Decay below the file system or the S3 server, which changes neither | A listing |
| Read a rotating sample | Damage outside the sample, for many backups | A share of the bytes |
| **Read all** | Only damage after the backup | All bytes, in parallel on the workers |

Only the last was built, because the others cannot keep the promise. It uses the restore's own reader, and the location's own index, so any worker
can do it and a file without a live copy still needs none. Writes stay incremental. By arithmetic, 60 TB on 300 workers at the default `--rate` take 33 minutes, for which
the backup pins its version. A new object is not read back: its store has confirmed it, and the next backup reads it.

Backups that copy nothing, alternately on three cores of a shared machine, with two workers and a local directory:

| content | previous release | now |
| --- | --- | --- |
| 22 KB | 1.8, 1.7 and 1.6 s | 1.8, 1.8 and 1.7 s |
| 506 MB | 2.1, 2.2 and 1.4 s | 4.6, 4.7 and 3.8 s, which is the default `--rate` |

One run on those cores, beside other tests, had 50,000 empty tables and 10,000 views of 30 KB. The first backup took about 27 s, the second 7 s, and the
restore onto two coordinators and two workers 308 s. Its coordinator computed for about 50 s, which was not profiled, and then waited for the voters to store 60,000 blobs.

## Manifests under writes

An open catalog change would have protected the backup's blobs without new code, but it needs a quorum, ends with a lost lease, and stops all garbage
collection for hours. The coordinator has every current blob, so it keeps those of the pinned version instead. If its own copy is damaged after the
voters have collected theirs, the backup fails.

## Whose backup it is

A started copy has its original's cluster id. The catalog's history separates the backups that either writes later, but both continue those from before the
copy, one of which may be the original's only backup. The history cannot decide those: a restart looks like a copy. 

| option | what it misses |
| --- | --- |
| Compare the path and the inode of the coordinator's directory. It was built first | A copy at the same path of another machine, and another coordinator of a copy |
| Leave the backups that are older than the coordinator's directory | Nothing, but a coordinator that gets an empty disk at each deployment would never delete one |
| **The same, unless the coordinator has started with that directory empty** | A clone of whole file systems, and a copy whose only backups come from a coordinator that was added to it |

`catalog.copied` has its own inode number and creation time, so a copy of it is invalid. Each backup records the time of the copying for the other coordinators.
A move by copying looks like a copy, and leaves the earlier backups to the operator, which costs space and loses nothing.

### Clones of whole file systems

A clone keeps the inode numbers and creation times. Two other signs remain, and both are used.

- **The mount.** `catalog.copied` has the host name, the path, and the device with the kernel's boot id. Another host name or path makes a copy, unless the directory is on the same device and has left its former path.
  So neither `mv` nor a new container on the same machine does. The device alone was rejected: it changes at each reboot, and whenever a volume follows its pod.
- **A backup of another history.** Each backup lists the ancestors of its position. One that a backup of another history continues stays, unless that history knows itself to be a later copy.
  Keeping all that are older than the other history's backups needs no ancestors, but two clusters that take turns with `--keep 1` would then keep every backup.

**What cannot be decided.** Take a cluster with the backup A, and stop it. In one case it restarts; in the other a clone starts at the same paths and host names, and the original writes no backup meanwhile.
The nodes read the same bytes from their disks and the location in both. `--keep 1` must delete A in the first, so it does in the second. Addresses and hardware ids may differ, but also do when a pod restarts.

Backups of cluster version 10 have no origin, because that release refuses unknown fields, and count by their cluster id.

## Locks

Backups and restores wait for a deletion, and deletions never wait, so there is no deadlock. A restore takes the kind of lock that a backup does, because the
previous release takes any other kind for a deletion. If the write of a root fails, its lock stays until it expires: the request may still arrive, and must not
follow the deletion of its files. That last case has no test.
