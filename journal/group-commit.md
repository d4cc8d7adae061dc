# Appends commit in groups

## Problem

Forty writers of one-row `INSERT`s reached 30 commits a second, and 19 with four coordinators. The `live` mix needs 40 with a p99 of 2 s.
In twelve thread dumps, 79 of 96 samples of writing threads waited for the table's commit lock. Its holder encoded the manifest's last part, decoded it
twice, replicated it and wrote the log, for one statement at a time.

## Options

| option | outcome |
| --- | --- |
| **The holder of the lock commits all waiting appends as one revision** | Chosen. No new message or log command |
| Forward each group to one coordinator | Not built. It removes the conflicts among coordinators, but needs a log command that validates several changes, and makes one coordinator's loss another's commit in doubt |
| Merge the rows of several statements into one file | Not built. It would also save their plans, files and replicas, but one statement's bad value must not fail the others |

The log validates only one open change for each commit, but every member's files are protected by its own change. Committing under the
leader's id was the first design, and is wrong: a delayed abort from another coordinator can name an older member and not the leader, and
workers would then delete that member's files. The group therefore commits under its oldest id, and this coordinator aborts no member until the
attempt has ended. If a group is refused, its leader commits alone, which tells whose error it was.

Two further changes belong to it. A table's queue admits 32 appends instead of 8, because the queue bounds the group. And appended files merge
only with last parts of similar size, so a file is encoded a logarithmic number of times, and not again with each of the next 1,024.

## Measurements

`benchmarks/small-commits.py --seconds 20`, 40 writers in a closed loop, the `small` preset with four views, three workers, on an idle machine of 32 cores.
Three alternating runs, from cold JVMs. Every confirmed row was stored once. The later build also has the fewer state files of
[view differences](view-differences.md), and not yet the planning changes of [live-costs.md](live-costs.md).

| coordinators | `2fc04b6d`: commits/s; p99 of the last 10 s | `73a04eca` |
| --- | --- | --- |
| 1 | 30, 33, 30; 1.5 to 1.8 s | 109, 107, 96; 0.64 to 0.70 s |
| 4 | 19, 20, 17; 3.7 to 5.0 s | 88, 88, 87; 1.1 to 1.4 s |

The single changes were measured only on a machine with a load above 40, one run each. The group with its longer queue took one coordinator from
36 to 73 commits a second. The smaller parts took decoding from 17 to 22% of the coordinator's samples to 5%. Their effect on the rate was lost in
the noise: it varied from 19 to 197 a second between intervals of 10 s.

## What stands in the way of 200 a second

Each statement still has its own `Begin` in the log, plan, file and replication. With smaller parts, those steps had 46 of 94 samples of the writing threads, and the
lock 35. An independent test with six views saw only 2.3 appends in a commit. One cancelled member also makes each leader before it commit alone. A file count over
30 minutes was not measured.
