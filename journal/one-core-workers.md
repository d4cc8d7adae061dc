# Short queries on one-core workers

Problem: on [30 machines](thirty-machines.md), five dashboards a second had a p50 of 135 ms and a p99 above 650 ms while the workers were 6% busy.

Method: three workers, each pinned to one core, with 8 days of 12M sales, `benchmarks/layout.sql` and the view for D3. They restart with the default warm-up and
serve the same bursts of ten queries, each with another variant, so the noise of the busy host is common to all. The figures are the time from the arrival of an attempt to the end
of its scan, from the Flight Recorder's slices. **Each line is one run, whose answers were not checked.**

## The compiler takes half of each burst

The scheduler's statistics of each thread showed the cause. In the first minute after the warm-up, C2 used more CPU than all other threads together, and still 40% of the total in the
third 25 s. A burst triggers compilations, so they run exactly while its tasks do. At a few tasks a second that phase lasts for many minutes.

Mean ms of the median attempts / the 80th to 97th percentile / the slowest 3%:

| load, from the end of the warm-up | unchanged | C2 at nice 5 | C2 at nice 12 | that, and C1 after 30 calls |
| --- | --- | --- | --- | --- |
| 8 dashboards a second | 55 / 108 / 159 | 35 / 73 / 110 | 27 / 59 / 102 | |
| That beside 11 analysts | 47 / 91 / 123 | | 26 / 47 / 64 | 16 / 38 / 57 |
| The same, with the variants on other workers | 36 / 71 / 110 | | 25 / 50 / 68 | 14 / 32 / 45 |
| 40 a second beside 57 analysts, which saturates the cores | 98 / 686 / 1,562 | | 82 / 413 / 1,039 | 51 / 238 / 491 |

A lower priority alone starves the compiler on a saturated core: with both compilers at nice 10, a cold cluster's p50 was 160 to 660 ms instead of 60 to 100.

| remedy | verdict |
| --- | --- |
| The execution thread pauses for a runnable compiler once it has been busy for 50 ms (`de7a2410`) | All lines above but the first have it, and it needs no privilege. Removed: on 300 machines the lookup and network threads saturated the cores, and by this design they get those pauses instead of the compiler. That was inferred, not measured |
| The scheduler lowers the priority only while interactive tasks are queued or running, and not if they are queued half of the time | Chosen. Beside the pauses, in the second load above: 21 / 49 / 101 against 26 / 52 / 82. Restoring a priority needs `CAP_SYS_NICE` or an `RLIMIT_NICE` of 20; without them the priority never changes |

The warm-up runs at the normal priority, and a node with several cores keeps it.

The JVM interprets a method for its first 256 calls, and most methods run once for each query. Compiling them after 32 did not raise C1's time after the warm-up.

Two attempts to make C2 cheaper failed. In the first 45 s at 20 dashboards a second beside 11 analysts, and in the next 45 s, seconds of CPU:

| variant | C2 | execution thread |
| --- | --- | --- |
| As above | 8.3, 2.0 | 10.4, 9.4 |
| No uncommon traps (`PerMethodTrapLimit=0`), against recompilations | 8.0, 1.9 | 14.2, 12.6 |
| Less inlining (`MaxInlineLevel=6`, `InlineSmallCode=500`, `MaxInlineSize=25`) | 6.3, 1.8 | 16.2, 17.1 |

Only a sixth of C2's 4,800 compilations repeated a method.

## Reads

Interactive and batch queries shared four I/O threads in the order of arrival. Interactive queries now have 16 of their own. This was not timed, because the files here stay in the page cache.

## The size of a start

On 300 machines, each coordinator sent 0.8 MB/s for 1.25 dashboards a second. A start lists the scan's ranges of splits, and the coordinator prunes the 8,192 sampled splits of a table one by one. D3 reads one split of each
of the thousands of files of its view, so nearly every sampled split became a gap: about 60 KB by calculation, which every worker received and decoded as a large plan. With more than 256 ranges, a start now names whole files,
which the workers prune in any case.

## What a dashboard waits for

Problem: on 300 machines, a D3 task of 10 ms of CPU took 1.3 to 8 s on the workers whose cores the network saturated. The execution thread got about 8% of such a core, and gave nine tenths of that to other queries.
Beside a load, A1 and A2 were late on the same kind of worker, with no time on disk and no retry.

Method: three workers, each pinned to one core of a busy host, with three days of 8M sales each and five views. `perf sched`, the collector's log and the Flight Recorder's slices showed the waits. The answers were not checked.

| wait | size on an unsaturated worker | decision |
| --- | --- | --- |
| G1's remark pause | 90 to 250 ms at first, and 44 to 84 ms later | [Removed](bugs/class-unloading-paused-workers.md): 1 to 2.4 ms |
| Young collections | 7 to 20 ms, every 5 to 15 s | Kept. Promoting at the first survival gave 7 to 14 ms in one run, which is within the noise. Shenandoah had no pause, for 12% more CPU in one run |
| The network thread, from its wake-up until it runs | p99 of 1.1 to 2.5 ms; at most a clock tick of 4 ms, usually | At nice -10, a p99 of 0.2 to 0.8 ms, for about 40% more wake-ups. A short kernel slice alone gave 0.5 to 2 ms, and a long one for the execution thread nothing |
| Trims of the native heap | 3 to 14 ms of a thread every 2 s | Kept. Every 30 s, they took up to 53 ms and saved a tenth of the page faults |
| A batch task's step | 0.1 to 0.5 ms in the mean; single steps of sorts up to 40 ms | Kept |
| Other interactive applications | Equal shares, however much each had just used | A credit, below |

Three changes address a saturated core:

- **Priorities.** The network threads, the change feed, interactive reads and the collector's pauses run at nice -10. So does the execution thread while it has interactive work, for at most half of the time. That replaces
  lowering C2, and also covers C1, cache copies and the threads of loads. The network threads first had -15, which would leave a dashboard a quarter of a core that bulk traffic saturates.
- **CPU time.** A query's class and level follow its threads' CPU time. With elapsed time, 12 ms of work on such a core made a dashboard batch work. Shares are still charged by elapsed time, because a page fault holds the thread.
- **Credit.** Among a user's interactive applications, one may precede the others until it has caught up by 500 ms. Users get no credit, or thousands of occasional analysts would precede one dashboard service.

Each round submits eight A1 and three A2, and a D3 200 ms later. Three busy loops leave each worker a quarter of its core. All workers switch to the next variant every 8 or 16 s, without hedging; each cell has 29 to 49 rounds of one run.

| variant, cumulative | D3 p50 / p90, ms | whole round, ms | beside a day's load: D3 p50 / p90 / mean | whole round |
| --- | --- | --- | --- | --- |
| Equal priorities, also for C2 | 168 / 359 | 1,162 | 77 / 150 / 195 | 1,119 |
| Priorities | 151 / 337 | 1,112 | 66 / 128 / 77 | 768 |
| CPU time | 174 / 310 | 1,027 | 78 / 124 / 81 | 840 |
| Credit | 83 / 113 | 965 | 59 / 77 / 62 | 780 |

The second series reads two days instead of three, so only its rows compare. The CPU time shows no gain by itself here, where a task is stretched fourfold and not twelvefold. The load's own time was not compared, nor were workers with several cores.

**A wrong first method** gave each of the three workers another variant. Their shares of the work differ, and the ranking changed from run to run.

**What remains.** On a cold worker, C2 takes as much CPU as the execution thread. On 80 machines, the slowest workers then had no idle time for two minutes, and the analysts' queries queued there for up to a minute.

### The column cache

On 300 machines it hit 29% for dashboards alone. D3 reads a small part of many chunks, which counted as that fraction of a read, so a chunk needed many visits to enter the cache. A part that waits for the disk now counts as a whole read.
With the page cache dropped after every fifth D3, the hit rate of each 100 queries was 94, 100 and 100%, against 65, 87 and 97% and 68, 89 and 98% on two unchanged workers (one run).

### Analysts beside a load

| hypothesis | evidence | change |
| --- | --- | --- |
| Their reads queue behind the load's spills | Wrong on 300 machines: `disk_ms` was 0 for A1 and at most 42 for A2 | Spills have their own threads, and users take turns in each pool. Not timed |
| The load's sorts cause rejections | Wrong: no retry there, and none of 59 queries here with a pool of 200 MB, which peaked at 71% | None |
| The load saturates some workers' cores | The last worker had lost its core or waited to send, and slices took five times their CPU time | The priorities, and the CPU time |
| They wait for a permit | The slowest A1 waited 8 s before its launch | Not on the workers |

The 52 s of the [earlier test](dense-test.md) did not recur. The p99 was 12 to 15 s on 300 machines, and 1.7 s on three.
