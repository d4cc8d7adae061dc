# Stages driven by events, and their simulation

**Problem.** A stage was a loop on a thread of its own, which slept, polled and read `System.nanoTime`. Only `AttemptRace` could run in simulated
time. Tests of the rest waited for real timeouts on three workers, so nothing tested a rack of a large cluster.

| option | verdict |
| --- | --- |
| Keep the threads, and simulate with a scheduler that runs one at a time | Every wait inside the admission queue, the images and the transport would need a hook. Each waiting query keeps a thread |
| One event loop for all stages | A placement may load manifests, and a retry truncates the spool, so one query would stall all |
| A serial queue for each query, on the shared blocking pool | Chosen. A state returns a future, and `QueryScope` completes every wait in that queue |

The first attempt starts on the planning thread. The quorum, the commit and the root's end are handled on the thread that sees them. Each of those four woke the stage's
thread before. Any further state moves to the pool, because it may block. An inline event never runs inside another: the end of one query can start the next, so the stack would grow with the queue.
This change alone was not timed.

## What is real in the simulation

`ControlSimulation` runs admission, placement, `Membership`, `Attempt`, `DispatchTree`, `AttemptRace`, `CoverageCheck`, `RetryBudget` and `PlanExecution` unchanged. They talk over real
`Connection`s, whose messages are encoded and whose event loop is the simulated clock. The 1,000 workers relay through the real tree, but their tasks only take time, and the
root task only adds up the splits that its workers were assigned. Images, the spool, broken links between workers and the workers' own classes are not simulated. `AttemptRaceTest` covers the rows of backups.

Ten racks; scans of 20 ms and of 3 s; 1 ms for each hop; two seeds:

| fault | slowest dashboard | most retries of a 3 s query |
| --- | --- | --- |
| None | 22 ms | 0 |
| One worker pauses | 70 ms | 1 |
| One disk is full | 45 ms | 1 |
| 100 workers die over 12 s | 42 ms | 2 |
| 100 workers pause over 12 s | 135 ms | 2 |

At 3 dashboards a second, none was running when one worker or a whole rack died at once. A 3 s query then had one retry.

## What it found

- `retry_count` included a retry that the budget then refused, so an outage of the lookup store seemed to cost three scans.
- A wrong alarm: dashboards stalled for 13 s in the paused rack. The simulated workers waited for the retained output of a primary attempt that a paused relay had never passed on.
  Real workers scan again in that case.

A suspected worker also caused an event in every running query ten times a second, which would be 600,000 a second for 100 workers and 600 queries. That was found by reading. It now reaches only the attempts that use the worker.
