# An aborted change kept its table locked for 12 to 16 s

**Found by** a breakdown of the `CHANGE_PROGRESS` violations in a soak (model-run).

**Symptom.** After a coordinator resumed from a pause of 12 s, three later changes of one table took 16 to 19 s there. Its reads took 25 to 39 ms at the
median, so its cores were not the cause.

**Cause.** The pause had cost the coordinator its lease, so its open changes were aborted and the workers deleted their files. One such change took the
table's commit lock and tried to restore its replicas.

- It found no copy, and waited for lost workers: the coordinator had just lost every connection. But the file's workers were back, and had reported that they lack it. The wait took 12 s, or 16 s if any worker was lost meanwhile.
- If the last copy was deleted during the attempt, it asked one receiver after another, for 2 s each. That took 11 s with six workers.

**Fix.** A commit waits only if a worker of the file is absent, and tries no further receiver once the last copy is gone.

**Result.** Eight clients inserted through a coordinator that was paused for 18 s, three times on each build. Before, 16 of the 24 interrupted inserts failed 12.1 s
after it resumed. With the first fix, 23 ended within 0.2 s. One took 8.5 s, because a unit that replicates a deleted file also tries each receiver. That remains, and holds no lock.

**Cost.** None was measured; the query path is unchanged. The error can be `DATA_UNAVAILABLE`, as before, although `BUSY` would name the cause.

**Test.** `WorkerCallsTest`.

## Where the other stalls spent their time

The soak had nine nodes on five cores of a busy machine. Times are seconds, from the histories and the nodes' logs; each row is one change.

| change | total | breakdown |
| --- | --- | --- |
| An append, sent just before that coordinator resumed | 19.5 | About 17 behind the aborted change above |
| An append, while the other coordinator was paused | 11.0 | 7.4 for that lease before it could begin; 2.7 in two rounds of copies; 0.9 to commit |
| A transaction, in the cluster's first minute, without a fault | 15.8 | Four statements of 2.1 to 4.2 each. Small reads took 1.4 at the median, and 0.04 when warm |
| A transaction, in that minute, while the other coordinator was paused | 19.1 | 11.5 in its first statement, which met the pause; 4.2 in a `DELETE`; 1.6 in four others; 1.8 between them |
| An insert of [`backups.py`](../layouts-under-power-loss.md), across the other coordinator's power loss | 17.8 | 2.7 behind other writers before the loss; 7.9 for the lease; 5.1 without a commit to its table; 2.0 behind other writers, at 0.3 each |

**A silent coordinator costs about 11 s, not only its lease of 7 s.** A worker reports each copy to all coordinators, and waits 2 s for a silent one, until that
connection times out after 10 s. A single insert without any load took 10.8 to 11.5 s (three runs). That leaves 4 s of the limit for the work itself. Skipping
the wait after one timeout was not built: a coordinator that is merely slow needs the report before its own commit.

**The 5.1 s are not fully explained.** The lost coordinator restarted within them, and three statements on other tables stalled for about 3 s until it had joined.
The logs do not show reservations, so one that it held is not excluded.

**New processes wait for cores, and their compilers are the smaller part.** The soak's load was repeated on six shared cores, with the first fix, and the kernel's
`schedstat` of each coordinator thread was sampled. The table has seconds in one window of 10 s, summed over each pool's threads.

| coordinator | all threads: running | compilers: running | `blocking` pool, which runs writes: running | the same: waiting for a core |
| --- | --- | --- | --- | --- |
| In the first minute | 7.6 | 1.4 | 0.6 | 11.5 |
| 10 to 20 s after a restart | 12.0 | 3.8 | 1.0 | 7.1 |

That run had 7 violations in 479 changes, and four of them preceded the first fault. A run with both fixes had 9, all before the first of its ten pauses;
no change met a deleted file in it. In the soak, small reads took 3.9 s at the median on a coordinator that had just restarted,
and 31 ms on the other, with the same workers. So such stalls are in the cold coordinator itself, and they remain.

**Wrong guess.** All stalls were attributed to starved cores. The first two rows also occur without load.
