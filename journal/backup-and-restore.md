# Backup and restore

Problem: the only backup was a copy of every node's directory from a stopped cluster, which fits only the same nodes.

| decision | options | choice |
| --- | --- | --- |
| Format | Parquet exports; the stored files and manifests | The stored form. Layouts, view coverage and load histories refer to file ids, and Parquet does not hold every type exactly |
| Who copies | The coordinator; the workers | The workers. One coordinator's link would need days for 60 TB. The price is that a directory must be shared, so each worker first checks that it sees the command's lock |
| Increments | A chain of deltas; objects named by their content | The second. Every backup is complete, and an interrupted one needs no state to continue |
| The catalog | A schema for each kind of entry; the log's own text | The text, of every kind but the four that describe nodes. Schemas, views, grants and roles needed no code |
| Replicas in a restore | One download and copies between workers; a download for each replica | The second. The workers receive the same bytes either way, and there is one phase to repeat after a failure |

A restore opens one catalog change, which protects its files from the garbage collector, and commits once. The records of `cluster start`'s imports are left out, because the
next start would compare them with another data directory.

Deleting old backups races with a backup that has seen a file and does not copy it. Checking the files again before the root is written only narrows that window, so
both sides write a lock and then look for the other's. `--keep` counts only the backups of its own cluster: otherwise the scheduled backup of an empty replacement
would delete those that it is about to need.

One run on three cores of a busy machine, with 30M sales, `benchmarks/layout.sql` and the directory on the nodes' disk. Times include about 1.5 s for the command's start.

| step | time |
| --- | --- |
| First backup of 443 files and 1.2 GB, from three workers, without a rate limit | 3.7 s |
| `cp -r` and `sync` of that backup | 1.6 s |
| A second backup, which copies nothing | 1.6 s |
| Restore with two replicas on four cold workers | 9.8 s |

The restored cluster gave the same answers to five checked statements, also after a restart, and no view had uncovered rows.

Later changes are in [verified-backups.md](verified-backups.md).
