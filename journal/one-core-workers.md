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
