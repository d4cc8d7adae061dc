# One failure policy

**Problem.** `RetryPolicy` had grown one timer for each bug: 567 lines, 22 constants and 28 mutable fields. Each stage rediscovered the cluster's health, and the timeouts were added up by hand to stay
below 30 s. Its crash guard took any two losses for the work of the query. So when a rack died, all queries waited 10 s and then ran one at a time, and one could fail although every file had a replica.

## The budget

| option | verdict |
| --- | --- |
| One count of attempts | Fast failures use it up in milliseconds: a worker's shared lookup timer, one damaged file after another, a loss that the coordinator has not seen yet |
| One deadline | A query of ten minutes gets no retry |
| Points, with a cost for each error | A lost worker and then one failed lookup end the query before it has tried the replica |
| For each kind of error, a least count and a least time | Chosen. `FailureRule` is the table, and `RetryBudget` has four mutable fields |

Only the last was built; the others failed on paper against the old tests' scenarios.

The rules for readmitting workers are gone. `WorkerHealth` lists the recent faults of all queries, and the placement avoids them latest first, as far as it then needs no faulty or
unreachable worker. Only a query that has had the same error uses that list: a full disk does not concern a dashboard, whose caches are on that worker.

**A wrong guess.** I first counted the lookup timeout from the start of the failed attempt. With 400 queued queries in an outage, the last then failed after 36.6 s. It counts from the submission.

**Outages of the lookup store.** Once two workers' lookups have timed out, queries wait on the coordinator. One a second probes the store, and each makes a last attempt at its timeout. Failing without that
attempt would save another scan, but another query's failure may concern another Redis primary. 20 queries like D3 a second on three workers, CPU seconds of the workers from 28 to 40 s into the outage, compilers
included, alternating on a busy host: 9.0, 9.1 and 9.6 before; 7.1, 6.8 and 6.7 now. The two builds also differ in other changes.

## Blame needs evidence

"What the worker was running" is not enough, because a rack's workers all run the same long query when they die. The cause of death must be part of it.

| evidence | verdict |
| --- | --- |
| A mapped file with each thread's attempt, read at the restart | It arrives too late or never, and SIGKILL leaves the same file |
| Catching `OutOfMemoryError` | Any thread can get it halfway through an update; see [the earlier entry](bugs/query-ended-worker-after-worker.md) |
| A threshold on the heap | It missed a doubling array in that entry, and names no query |
| The old generation's growth against the free heap, and each attempt's allocation | Chosen. A worker samples both every 50 ms, and reports before it dies |

With a kernel that was patched to exhaust the heap, on four worker processes beside an innocent query:

| kernel | runs | outcome |
| --- | --- | --- |
| Retains small arrays | 2 | Blamed, after 2.5 and 3.7 s. The innocent query succeeded |
| Doubles one array | 2 | Blamed, after 1.4 and 1.5 s. The innocent query succeeded |
| One array beyond the heap | 1 | Not blamed. Both replicas ended, and both queries failed with `DATA_UNAVAILABLE` |

Two workers ended in each run, not one. The likely cause is the backup attempt, which starts on the replica before any report. The first sampler read the whole process's allocation, which walks all threads: 8% of the CPU with 100 workers in one process.

### Crashes without a warning

One huge allocation or a native crash leaves no time for that report, so such a query got 11 attempts, where the old guard had stopped at three.

| option | verdict |
| --- | --- |
| Fail a query after three losses | It fails long queries when unrelated workers die |
| Compare the times from each attempt's start to its loss | The other queries restart at the same moments |
| `-XX:OnOutOfMemoryError` runs a command that reports | It needs the secret, TLS and a second JVM while the first is dying |
| **The JVM's crash report, read at the restart** | Chosen. Unlike a mapped file, it exists only after a crash, and names the failed thread |

An execution thread is named after its attempt, and a worker turns an exhausted heap into a crash report. The restarted process sends the attempt's id before it joins. Two reports fail the query, because one may name a
thread that only found the heap full. A query that moves its fault from worker to worker would outrun the restarts, so after losses in three racks, or of three workers without racks, it waits for them until its 16 s end.
An innocent query pays that wait only if three unrelated losses hit it without any progress between them.

In the simulation, such a query ends two or three workers, with restarts after 1 and 12 s. `ProcessFaultIT` crashes real workers with SIGSEGV. Without restarts it ended up to eight, and a crash in the build of an image named no attempt.
[Both are fixed](bugs/crashing-query-ended-eight-workers.md), by the command that this table rejects.

### Broken links

The rewrite had dropped the tests of the 16 s limit. Their replacements in the simulation found a fault: of two workers that cannot reach each other, the one with the greater id was avoided. If it held the only live copy of a file, the query
used both and failed, although the other end had replicas. The placement now avoids that other end.

## Racks and restarts

A retry avoids a rack that has two absent workers. In [the simulation](control-simulation.md), 100 deaths over 12 s cost a 3 s query at most two retries. First attempts do not avoid it, because two unrelated losses would
move a whole rack's work to cold caches.

A stopping worker used to wait for every slow client. An attempt now leaves it after 1 s if that is cheap or inevitable: a scan keeps its complete splits, and a result that waits for its client would outlast the timeout.
With an idle client it is suspended, so further restarts cost nothing. A computation that would start again stays until the timeout.

Six workers restarted one by one with `node.shutdown_timeout=10s`, beside three exports of 2M rows with slow clients and a small spool. All rows matched DuckDB. The host was busy, and the old build ran only once.

| build | retries: scan, sort in ranges, other sort | seconds from SIGTERM to each exit |
| --- | --- | --- |
| Before | 6, 4, 6 | 10.2 to 10.5 |
| Now, first run | 2, 1, 2 | 10.3, then 0.7 to 1.5 |
| Now, second run | 1, 1, 2 | 6.7, then 0.7 to 1.3 |

The first worker waits for the sorts that have no row yet. With each of the three exports delivering rows, to a slow and to a fast client, a worker exited 1.3 to 1.5 s after SIGTERM (six runs). Stopped 3 s after their submission on cold JVMs,
it gave up the scan after 1 s and stayed 3.2 s for the two sorts. That delay stays: it costs no client anything, and leaving earlier would discard the work of every long aggregation at each restart.

## A silent coordinator

A cut-off worker [held a spooled query's memory](bugs/cut-off-worker-held-memory.md) until its lease expired.

| option | verdict |
| --- | --- |
| A lease of 4 s | A pause of 4 s would fail partly read results, and make every worker join again |
| Spill every attempt | It keeps the work, but buffers and images stay, and a full disk breaks the promise |
| Stop every task until the coordinator answers | A stopped task cannot free the buffers that its operators are using |
| **After 3 s, preempt what can start again and spill the rest** | Chosen. Queries and writes already repeat a preempted attempt at no cost to their budget |

Only the last was built.

## A silent rack

Each worker's timeout starts at its own last heartbeat, and is up to three times longer after late ones. In the simulation of 1,000 workers, the first of a paused rack was suspected after 1 s and the last after up to 3.8 s.
Queries that began in between started on the rack and then again. A worker is now also suspected if it has sent nothing since a suspected one fell silent, and its own heartbeat is late. That needs no rack names and no message.
With eight seeds, 7 of 30 dashboards started again, against 14 to 18. The slowest took 1.04 s either way.

Four of 20 local workers were paused for 25 s, beside four dashboards a second, with all processes on four cores of a busy host. In three runs the worst p99 of 10 s was 4.4, 1.1 and 1.0 s. The first had cold JVMs and a median of 0.6 s.
No query failed, and the longest release took 4.3 s. The answers were not checked, and no earlier build ran beside it.

## Faults under load

Three of nine workers, one rack, killed at 0, 1 and 12 s beside 24 aggregations: none failed, and all took 19.0 s, against 16.7 s without a fault (one run).

`benchmarks/worker-faults.py` with `--workers 6 --layout --append`, the `small` dataset, 30 dashboards a second and a tenth of the other clients. All processes shared four cores of a busy host with
other tests. One run each, without an earlier build beside it; about 200 checked answers a run, none wrong, and no error:

| fault | dashboards' worst 10 s p99 | slowest dashboard |
| --- | --- | --- |
| None, twice | 129 and 149 ms | 173 ms |
| One worker pauses for 12 s | 127 ms | 566 ms |
| One worker dies | 242 ms | 309 ms |
| A rack of two dies over 12 s | 105 ms | 126 ms |
| One worker gets SIGTERM | 144 ms | 159 ms |

The script did not write the files of its appends, so they failed unnoticed; that table once listed their times. The same load on **plain tables** and five cores of a busy host, first without appends and then with 13 in each period. About
165 answers of each period were checked, none was wrong, and no query failed:

| fault | worst 10 s p99, ms | slowest dashboard, ms | slowest append, s |
| --- | --- | --- | --- |
| None | 54; 210 | 65; 313 | 0.5 |
| One worker dies | 40; 259 | 53; 300 | 1.1 |
| One worker pauses for 12 s | 66; 199 | 70; 218 | 1.6 |
| A rack of two dies at once | 113; 132 | 156; 142 | 0.8 |
| A rack of two dies over 12 s | 149; 170 | 221; 201 | 1.7 |
| One worker gets SIGTERM, and exits after 1.5 and 0.9 s | 87; 94 | 90; 106 | 1.7 |

The racks took 2.1 and 2.8 times the undisturbed p99 in the first series, above the target of 2; in the second, the host's noise exceeded every fault. Each series began with a period that is left out: its eight JVMs had no warm-up, and refused 223 and
1,328 queries. With the whole `steady` load on `host` and a quiet machine of 32 cores, a pause raised the p99 from 40 to 59 ms (`e8193135`, one run, 82 right answers). The rack's period did not fit in that run.

A write's own probes now report a broken link to the failure detector. Before, each statement of a transaction found the same cut-off worker again, and four took 15 s.

A write now abandons its copy to a suspected receiver if another worker can store it. That run does not show that an append was copying when the pause began, and no test covers the case yet.

## What is inherent

- **A slow query with faults on several workers takes more than 30 s to fail.** Take attempts of 25 s and three replicas, of which the first two have failed. In one world the third works, and `RECOVERY` requires
  the answer, 50 s after the first failure. In another it fails at the end of its attempt. The coordinator has seen the same events in both until then, so it cannot fail the second within 30 s without failing the first.
  Probing does not help, because damage and the space that a query needs show only while it runs. Running on all replicas at once fails for attempts of over 30 s. The promise is therefore 30 s of waiting plus bounded
  attempts; `RetryBudgetTest` keeps the case as an expected failure.
- **A writer that is cut off within 250 ms of its commit leaves the change in doubt,** if another coordinator has not acknowledged it and the partition lasts 12 s. To the voters it looks like a writer that died before the commit, after which
  the other coordinators must keep their leases. `CutOffWriterTest` has the earlier test as an expected failure, and requires the confirmation after shorter partitions.
- **A queued query with a subquery cannot fail as early as others in an outage.** The subquery may exclude the missing files, and running it is what the query queues for. It
  [fails after 28 s](bugs/queued-subquery-outlasted-an-outage.md) instead of 16 s.

This list once said that partly read deferred results must be able to fail each other. That was [wrong](results-above-the-spool.md).

## The rules at `a0f03ee6`

A worker opens one connection to each coordinator and sends heartbeats on it. That connection is the lease on the coordinator's
queries. Heartbeats are 200 ms apart, and up to 1 s in large clusters; suspicion is later by the difference.

| event | reaction |
| --- | --- |
| The connection closes | The worker releases those queries; the coordinator starts a new attempt on replicas |
| No message for `cluster.suspicion_timeout` | New work avoids the worker. A query moves if replicas allow it, unless it is delivering a deferred result |
| No message for `cluster.lease_timeout` | The connection is closed |
| A worker cannot reach another for twice the suspicion timeout, or six times on a new or idle connection | Queries move under the same rule; the others wait for the lease timeout. Until a probe succeeds, work avoids the end of the link that has more broken links, or that a third worker cannot reach |
| A worker cannot reach the one that has rewritten a file, by a probe of 2 s | The change chooses other receivers, or another holder rewrites the file |
| The root task cannot spill | If no row is delivered, the query runs again with the root's steps on one worker |
| A relay does not acknowledge a release in 1 s | The coordinator releases that row directly. A worker also asks every 2 s whether its older attempts still run |
| A worker joins a running cluster | It takes its share of splits gradually, over 40 s, where a replica can do the rest |
| A worker gets SIGTERM | After 1 s, an attempt leaves it if it waits for its client or keeps its complete splits. With an idle client, it resumes only at the next fetch (`ShutdownHandover`) |
| Two workers of a rack are absent | Retries avoid the whole rack where replicas allow it |

`PlanExecution` is the state machine of one stage: the plan of the result, or of an image. It runs in its query's `EventQueue` on
an injected `EventClock`, and holds no thread while it waits. `AttemptPlacer` chooses an attempt's workers, and `AttemptLauncher`
runs it. `ControlSimulationTest` runs all of this from a seed, with 1,000 workers.

`FailureRule` maps the error of an attempt to an action. A query fails once it has used both the attempts and the time of one row:

| error | action | attempts | time |
| --- | --- | --- | --- |
| `BUSY` | Queue again | Any | Any |
| A file has no live copy | Wait, also while queued | None | 16 s |
| `WORKER_LOST` | Retry, with a doubling backoff | 8 | 16 s |
| A worker lacks a file | Avoid it | 4 | 16 s |
| `DATA_CORRUPT` | Avoid the worker, which withdraws and repairs its copy | 3 | 16 s |
| `DISK_FULL` | Avoid the worker | 4 | None |
| A lookup times out | Avoid the worker | 2 | Until the query is `lookup.timeout` old |
| The store refuses a lookup | Avoid the worker | 2 | None |
| Any other | Fail | 1 | None |

All stages of a query share one `RetryBudget`, and new rows refill it. A failure more than 30 s after the last of its row starts
the count again, at most seven times. If a worker is absent when a row with "avoid" is used up, the query waits up to 16 s for its
return, which permits one more attempt. A query also fails if it needs a link that has been broken for 16 s.

`WorkerHealth` holds a coordinator's absences and faults, which expire after 30 s. A retry avoids the workers on which any query
has had the same error, the latest first, as far as replicas allow. A loss alone blames no query. A worker whose heap is about to
run out names the attempt that allocates it (`HeapMonitor`), and only that query fails with the worker.

Every message names its attempt, so late rows cannot reach another one. A result has a *checkpoint*: the rows from which another
attempt is certain to continue. `Determinism` derives it from the plan: all rows of a
[streamed result](../docs/results.md#delivery-modes), all but the last tie of a sort with lookup columns, and none of a deferred
result, except the complete ranges of a sort. The spool withholds later rows, and a retry truncates them. `TieBreaker` gives a
final sort further keys; no other plan changes.

`RowLedger` holds the count and a hash of the spooled rows of each sequence: a split, another branch of a union, or the whole
result. A new attempt skips complete splits, and its first rows of every other sequence are dropped if they have that hash. When
withheld rows fill the spool, `SpoolTarget` has the workers exempt the attempt from preemption, and then releases them. A hash
that differs after that is `WORKER_LOST`.
