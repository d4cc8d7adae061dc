# Cold start

Problem: on a fresh cluster the first D1 on `small` took 1.6 to 3 s against 10 ms warm, and `steady` started with a backlog.
Class loading and linking also ran on the event loops, so heartbeats stalled and healthy workers were suspected. Figures are
from a shared machine.

| option | `cluster start` | first D1 on `small` | decision |
| --- | --- | --- | --- |
| Plan 600 synthetic queries before the coordinator is healthy | 17 to 20 s | 2.3 to 3.3 s | Removed: it warmed only the planner, for 30 CPU-seconds |
| Load the planner, then plan in the background until the first query | 6 s | 1.6 s | Kept; it is all that the nodes of a small local cluster do |
| Also run a private cluster in each node for 8 s (`JitWarmUp`) | 14 s | 0.29 s | Default, unless a node shares a machine and has fewer than 4 cores |
| The same for 14 s | 17 s | 0.37 s | The following queries were up to a third faster; not worth the wait |

Warming up on the real cluster would be simpler, but it would show in the metrics and caches that users read. An
ahead-of-time cache was not tried: it needs a training run in the first build.

## Code that only a cache miss runs

A quarter of a worker's profile during the first D1 on `host` was Vector API code that C2 had not compiled yet. The warm-up
decoded each column once and then hit its cache, and the Parquet decoder has a class for each bit width. CPU-seconds of three
workers for the first D1, with 12M products, in two alternating runs:

| change, cumulative | CPU | decision |
| --- | --- | --- |
| None | 22.1, 19.5 | |
| The warm-up's cache is smaller than its data, and it has three more queries | 19.2, 16.1 | Kept |
| Scalar bit unpackers | 14.9, 13.9 | Kept. Warm queries without the column cache take 3% more CPU |
| Images are not compressed on the wire | 11.9, 13.9 | Not kept: it could help only on one host |

## Builds behind exports

Under a cold `steady`, D2 and D4 waited up to 17 s for the image of `product_name`, whose build was demoted like any long query.
Builds of table images now have their own level. On 8 shared cores with 40% of the clients, one run each, in seconds:

| phase | before | after |
| --- | --- | --- |
| Scan of `product_name` / `sku` / `subcategory` | 7.8 / 2.3 / 4.7 | 3.9 / 1.0 / 1.0 |
| Writing `product_name` | 2.1 | 2.4 |
| Sending its 357 MB | 4.7 | 5.5 |
| Dashboard p99 | 14.4 | 11.9 |

The gain in the p99 is not established: in two earlier pairs it was 8.4 and 8.7 s before, and 11.1 and 11.5 s after, although
there even the first query, which runs alone, differed as much. **Dashboards that need a new large column on a cold, loaded
cluster still wait for seconds.** Writing and sending run on threads that the scheduler does not control.

## The ahead-of-time cache, and one core

On 100 one-core machines, dashboards timed out for minutes after a start. The warm-up alone, pinned to one core of a shared machine,
in CPU-seconds of the process; two runs each, at the same time:

| synthetic queries done | 1 | 10 | 100 | 300 |
| --- | --- | --- | --- | --- |
| No cache | 12.1, 13.9 | 16.5, 18.2 | 26.6, 28.9 | 41.0, 42.5 |
| `-XX:AOTCache` of JDK 25, trained on the same run | 9.7, 10.8 | 14.3, 15.6 | 25.0, 26.8 | 38.1, 41.3 |

The cache saves 2 to 3 s of class loading and no compilation. The JVM cannot archive its module graph, because the Vector API is an
incubator module. It takes 81 MB, and 33 s of training for each build and JDK, so it was not adopted.

The table also shows the real fault: **on one core, the 8 s warm-up ended before its first query.** The default is now 30 s divided
by the cores, and at least 8 s.

Under the load of [dimension changes](dimension-changes.md), from the moment that the cluster is ready; one run each, with all four
nodes warming up on the same four cores:

| cluster | warm-up | worst dashboard p99 of 10 s | refused or failed |
| --- | --- | --- | --- |
| New | 20 s | 10.7 s; below 0.3 s from the 14th second | 0 |
| Restarted, with saved images | 20 s | 395 ms; 66 ms after 30 s | 0 |

Without a warm-up, a new cluster's worst p99 was 13.9, 19.0 and 24.1 s, against 14.5, 14.6 and 16.5 s for 4a2007b.

A new cluster still misses the target of 1 s, because its first queries wait for the first images. Building them at import would need
a guess of the join keys, and would send every worker columns that no query reads; it was not built.

## Waits for images, and the order of the warm-ups

Three faults remained after the saved statements of [the entry on overload](interactive-overload.md#cold-starts).

- **A query that waited for an image held a start permit.** After 256 of them, dashboards whose images existed queued too, and the wait of 5 s was extrapolated to a refusal. While all dashboards waited, the interactive class also looked idle,
  so every export started. Such a query now holds no permit, keeps the batch limit at its minimum, and is refused only after its own application has really waited 15 s.
- **The saved statements ran too early.** On one-core workers, the coordinator's 15 s of grace and its few seconds of statements ended before the workers' synthetic warm-up. Four restarts managed 184, 707, 8 and no runs. The statements now wait for
  nine tenths of the workers, and have six times `node.warm_up` for their 1,000 runs. A restarted `host` cluster is therefore ready after 34 to 39 s instead of 20.
- **An image reached a worker only when a query there needed it.** On 300 machines, D2 and D4 took 34 and 28 s on average with 0.5 s of CPU: each joins its few rows on one of its workers, which first fetched 341 MB.

| option for the last | verdict |
| --- | --- |
| Run the join on a worker that has the section | One more worker and hop in every dashboard, and D4's scan needs the index wherever it runs |
| Send every new section to all workers | One ad hoc query would cost 1,000 transfers |
| **Workers poll for the sections with ten uses, and keep those that fit in memory** | Chosen. It also covers new workers, and a section that a worker would unload between its rare queries |

`benchmarks/overload.py` on `host`, 16 cores for the nodes, live profiles, 15 s of the whole `steady` load from the moment that the cluster is ready. All checked answers, 40 to 64 a run, were right. The candidate has other changes too, such as lower
thresholds of the first compiler, so no gain is that of one change.

| build | new cluster: p99 of the first 10 s | refused | restarted: p99 of the first 10 s | refused |
| --- | --- | --- | --- | --- |
| `a0f03ee6`, one run | 14.6 s | 237 | 242 ms | 0 |
| `d1e38cb9`, three runs | 3.9, 5.4 and 4.3 s | 0 | 88, 251 and 113 ms | 0 |

**The builds' new clusters differ.** That of `a0f03ee6` started on tables that had just been imported, and the others on the same tables after their images and join indexes were deleted. A later start of `e8193135` on just imported tables, with 12 s of
load, again **refused 225 dashboards, and the admitted ones had a p99 of 11.8 s.** Its cause was not found, so the table does not show that a new cluster is cured.

The host withheld 269 CPU seconds during the second run, whose restart had a p99 of 603 ms over all 15 s. Two one-core workers with 12M products and an eighth of the dashboards:

| build | new cluster: p99 of the first 10 s | restarted |
| --- | --- | --- |
| `a0f03ee6` | 22 s | 149 and 216 ms |
| `ab9cb0e6`, one run, answers not checked | 16 s | 93 ms |

**A new cluster still takes seconds,** which is the time to build and send `product_name`. Nothing names that column before the first query does.

`-XX:CompilerThreadPriority=10` gave those workers a first p99 of 6.0 and 1.7 s. The saved statements had hardly run in both cases, so that says little about the priority.

## A restart of a one-core worker

[On 300 machines](time-on-300-machines.md), a rack restarted every 12 s, and 376 of 800 dashboards failed. The samples of two workers:

| seconds from the exit | work |
| --- | --- |
| 0 to 8 | The JVM and the node start |
| 8 to 20 | 545 MB of images are restored, mostly in the kernel. **The worker has not joined,** so up to three racks were out at once |
| 20 to about 70 | The synthetic warm-up shares the core with the queries whose files have no warm holder. Their scans take 2 to 20 s |
| From 60 | The slow start, which counted from the join, has already ended |

So a worker now joins first, its synthetic queries pause while real ones run, and the slow start of 30 s counts from the end of the warm-up. It also
[copies a peer's lookup caches](refilling-lookup-caches.md) meanwhile. **None of this was timed under load.**

The warm-up's own cost was measured alone on one core of a busy host. It loads 17,000 classes, 6,300 of them lambdas, and its first query comes after 21 CPU-seconds, half of which are the compilers'.
C2 gets 28% of the core, and after 30 s of queries it has compiled 3,200 methods against 16,500 of C1. Real queries then loaded only 350 more classes, but C2 took another 9 s.
CPU-seconds of the process, one run each; the two runs of the baseline show the noise:

| synthetic queries done | 1 | 110 | 330 |
| --- | --- | --- | --- |
| Baseline | 21.5, 29.1 | 41.8, 44.1 | 57.4, 57.5 |
| AOT cache with method profiles | 16.9 | 35.8 | 54.8 |
| AOT cache without them | 18.8 | 36.7 | 50.6 |
| AOT cache with linked classes, and the Vector API on the boot class path | 17.8 | 82.1 | 110.4 |
| No bytecode verification | 16.0 | 33.0 | 46.2 |
| The JVM's thresholds for C1 | 21.7 | 45.9 | 63.1 |
| Always profile (`Tier3DelayOn=100000`) | 24.8 | 45.2 | 63.2 |
| The serial collector | 26.5 | 42.4 | 59.0 |
| C1 alone | 16.9 | 84.3 | |

No option changed. The AOT cache saves about 6 s, and its profiles nothing, for a training run of 80 s on one core for each build and JDK. Linked classes need a JVM without incubator modules, and outside its module the Vector API ran several
times slower. The option that skips verification is deprecated, and removes a safety check.

A private coordinator no longer exercises its planner, and a worker's warm-up fetches no text pages. Neither gain was measured by itself. **A worker on one core is still ready only after about 45 CPU-seconds,**
so a rolling restart must wait for `/health` before the next rack. A warm-up without a private coordinator might halve that, but would need stored plans and tables.
