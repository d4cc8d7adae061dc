# A worker that was cut off from its peers delayed deletes and failed queries

The fault audit found deletes of 19 s while one worker reached the coordinators but no other worker.

- A copy from the worker that had rewritten a file failed after 10 s. The change replaced the receiver, kept the source, and waited again.
  The receivers now probe the source first. If one fails, all workers probe it, and the change takes other receivers or another holder.
- A broken link counted for 30 s, also after its partition had ended, so the previous victim ranked like the current one and queries
  avoided the wrong worker. A link now counts until a probe succeeds.

- With one broken link, the ids decided which end was avoided, so half of the retries needed a second timeout of 6 s. A third worker now
  probes both ends, and the retry waits for the first answer. `WorkerSessionTest.theFirstBrokenLinkIdentifiesTheWorkerThatIsCutOff` shows it.

A rewrite costs two more round trips; that was not measured. A partition that starts during a copy still costs its timeout.
`RowChangeTest.aDeleteNeitherCopiesFromNorToAWorkerThatIsCutOffFromTheOthers` and `WorkerSessionTest.aLinkIsBrokenUntilAProbeSucceeds` show it.

## Runs

```sh
audit="benchmarks/faults/run.py /tmp/retail /tmp/audit --seed 71 --timeout=60s --client-scale=0.05 --dashboard-rate=5"
# Peer partitions
sudo $audit --coordinators 1 --workers 4 --faults cut_worker_from_peers --fault-seconds 20 28 --seconds 150
# Full; the options are reconstructed, and the load is lower than in earlier runs
sudo $audit --coordinators 3 --workers 7 --faults cut_worker_from_peers split_cluster isolate_leader erase_leader restart_cluster \
    --set exchange.fan_in=3 --set exchange.max_partitions=4 --set coordinator.max_listed_splits=0 --set storage.compaction_interval=100ms
```

They ran on five cores of a busy machine, unless stated. No run had a wrong row, a stale read or a lost change.

| run | code | result |
| --- | --- | --- |
| Peer partitions | Before | One export failed. Deletes took up to 12.4 s, and dashboards 14.6 s |
| Peer partitions, three cores | First fix | A delete took 17.6 s: it probed twice, and then copied from the cut-off worker, probably because the good source had become suspected meanwhile |
| Peer partitions | Final, which keeps the probes' results | No violation. Deletes took up to 10.3 s, and dashboards still 14.6 s |
| Full | First fix | Faults ended early, because a worker got a SIGKILL from outside the audit. A change took 19 s while the leader was cut off, just after the start |
| Full | First fix | Six changes missed the 15 s limit, each within a minute of a cold start. One query was [wrongly blamed for crashes](query-ended-worker-after-worker.md) |
| Full | First fix, without that mistake | No slow change and no unpermitted error. 40 overlong waits and one late release; those that I examined came during a restart that took 60 s |
| Peer partitions, three cores | `4458f3c` | A replacement took 23 s just after the cold start. Once warm, dashboards took up to 9.4 s |
| Peer partitions, six cores | `3f3786e`, with the third worker's probe | No violation in 3,320 queries and 5 faults. Changes took up to 10.2 s. Dashboards took up to 24 s in the first 30 s, which include a fault, and under 3 s in the other four |
| Full, ten cores | `3f3786e` | One violation in 11,426 queries and 16 faults: a change took 15.4 s when the leader was cut off during the cold start. I did not find its cause |
| Full, six cores | `fa81c964` | 85 violations in 10,898 queries and 12 faults, all waits above 30 s after full restarts: [queries queued twice](delayed-queries-queued-twice.md) |
| Only full restarts, seed 5, 50 s, six cores | A build that logged its retries, for diagnosis | One late release. The retries came from suspected workers and links, without any partition. The cores were saturated, about 40% of them by JIT compilers |
| Full, six cores | With promoted queries, and files stored before the begin's confirmation | 10 violations in 11,722 queries and 14 faults, and no overlong wait. Two changes [waited in series for a lease](changes-waited-in-series-for-a-lease.md) when the leader was cut off. Six slow changes and two late releases followed the last full restart |
| Full, six cores | The catalog and admission of `01f23e9f` | 13 violations in 11,538 queries and 14 faults, none in a partition. Five changes took 16 to 23 s after the last full restart. One was given up after 60 s, which spanned two full restarts. Seven releases were late after one; six of them took 5.0 to 5.4 s |
| Full, twelve cores | `e7ef46c8`, for diagnosis, with thread dumps after the last two full restarts | No violation in 12,465 queries and 18 faults |
| Full, twelve cores | `e9e878da` with `7a17e8b7`, which [stores files only after the begin's confirmation](changes-waited-in-series-for-a-lease.md) | No violation in 12,490 queries and 19 faults. Changes took up to 14.2 s when the leader was cut off during the cold start |
| Full, six cores | The same build, to measure the cost of that commit | 2 violations in 11,444 queries and 16 faults: changes took 17.2 and 18.1 s when the leader was cut off during the cold start, with no idle CPU time. None followed a full restart, although nothing there was fixed |

## Still open

The full audit does not pass on six cores of a busy machine. The delays after a full restart come from CPU starvation; no timeout, throttle or backoff was found that starts them.

- Even twelve cores had under 5% of idle time for 20 s after a restart. JIT compilers used about 40% of the nodes' CPU time.
- A node of two cores has one network thread. In the worst 10 s, those of the workers ran for 13 to 19% of the time, and waited in the kernel's run queue for 43 to 73% (`schedstat`).
- That thread also assembles the tasks of each attempt: 27 of its 48 stacks that were not idle. In one, it was blocked on the column cache's monitor. Reads of files and releases queue behind this work.
- All 10 stacks of a change's copies waited for a response to `storage.read`. None was in a retry delay, and these copies are not throttled.
- In the run with 13 violations, two live workers left `storage.read` unanswered for its timeout of 10 s, and one of them also a ping. The five late releases that the report lists
  fall in those same seconds. A release waits 1 s for a relay and then asks each worker directly; no worker was dead. The logs do not show which worker answered last.

The stacks and scheduler times are from twelve cores, where no limit was missed, so the same cause on six cores is an inference.

`StalledStartTest` is expected to fail: it stalls one start and shows that a release queues behind it. It covers that queue, and not the starvation itself.
It passes if attempts start on other threads. That would add a thread switch to every query and free no CPU; it was neither kept nor tried in the audit.
