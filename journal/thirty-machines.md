# 30 machines at a tenth of the real density

## Questions

The slices measure one warm worker, and the miniature has 1/1,200 of the rows. One 32-core machine has neither the disk (330 GB) nor the
separate page caches and links for the following, so only machines can answer them:

1. With 240M sales on each one-core, 4 GiB worker, which is a worker's share in the test on 300, does `steady` hold at 1/16 of its rates,
   with the declared layout and live profiles? Where do the time and the memory go?
2. How long does loading take with the views, and how much disk does it need?
3. Does a confirmed write or a durable result survive the loss of unsynced writes?

30 workers are the fewest that keep that share at a tenth of the density. The scripts were rehearsed with three local workers.

[The last section](#the-method-and-the-final-figures) has the method and the final figures. The machines were held for two hours, or 118 core-hours,
half of that for loading. Every figure is one run. The hosts withheld 5 to 50% of a worker's busy time, more in some minutes than in others, so only
large differences mean anything.

## A wrong premise

A tenth of the rows on a tenth of the workers was expected to give each worker its load among 300. That holds for `sales`, but not for the views: a day has
30M groups of products and 18M of customers here, nearly as many as at the full density. With 30 days, a worker so scans three times its share for A1, nine
times for A2 and four times for A3, and has ten times its share of D2 and of an export. The runs therefore use a fifth of the analysts (`--client-scale 0.0125`).

## What the runs found

Dashboards at 5 a second, in bursts of ten; p50 / p99 in ms.

| build | days | load | result | finding |
| --- | --- | --- | --- | --- |
| `054e98d7` | 8 | 1/16 of `steady` | 386 / 5,202 | D3's p50 was 2.3 s. After eight minutes a worker had read 8M of 20M profiles one by one, and every task waited for eight saturated owners |
| | | Dashboards alone | 252 / 1,896 | The same, with the workers 7% busy |
| | | That after a query which filled the caches | 206 / 1,102 | Without misses, a busy store still has 1.2M rows on each of 17 workers, at 90 to 150 ns |
| | | That with the view for D3 | 257 / 1,394 | No gain yet: 2% of the rows missed |
| `7163a156`, with [bulk copies](lookup-cache-copies.md) | 19 | 1/16, from a restart | 232 of 1,020 refused or timed out | D2 and D3 waited 100 s, apparently as batch queries |
| | | 1/33, warm | 274 / 736 | |
| `7e8c6e3a`, with the cost of rejected rows | 30 | 1/80, from a restart | 73 of 750 refused or timed out | D2's p50 was 2 s. D3 was interactive, but waited 80 to 120 s for its keys |
| | | Dashboards alone, warm | 146 / 650 | |
| | | That 30 s after dropping the view for D3 | 255 / 2,144 | 6% of the rows missed, so a part of the gap is temporary |
| `586dabf6`, with interactive keys first | 30 | 1/80, from a restart, without that view | 63 of 750 timed out, none refused | **Still open.** Without the view D3 needs more keys, so the two runs do not compare |

**The classifier.** It counted the rows of the splits that remain after pruning. D3 on its view reads a few blocks of one split in every bucket, and so counted as 27M rows instead
of 0.4M. A batch query that waits has little weight in the typical cost, so the class never corrected itself. Rejected rows now count a twentieth, as they already did for the size
of tasks. The class of those queries was inferred from their waits, and not logged.

**Wrong guesses.** Page faults on images were suspected for D2 and D4, but the images are in anonymous memory. The lookup table's prefetch seemed not to work, because a profile
put the time in the search. A copy of both loops on such a machine took 13 ns for the prefetch and 3 for the search, so the profile probably attributes inlined code wrongly.

## What remains, by its expected gain

1. Empty lookup caches. Eight one-core owners serve about 90,000 keys a second each while the store is a quarter busy, and a copy encodes every row again. A key in a bucket has one reader,
   so an owner gains it nothing. More owners (`lookup.owner_count`) were not tried.
2. A restarted worker verifies its 12 GB in the background. The disks were read at about 10 MB/s each for the whole 18 minutes after the restart, also with dashboards alone; that this is the verification is inferred. It competes for
   a page cache of 0.5 to 1.3 GB.
3. A burst's D2 and D3 each need every worker, or half of them, so the slowest machine decides. D3 costs a worker 6 to 8 ms for seven splits of its view and as much for 20,000 lookups. Warm, its tasks had waited
   50 to 80 ms for their last keys or the barrier before direct reads were added, and 35 to 45 ms soon after the next restart.
4. The first A3 of a split builds its join index and summaries, which reads 4.4 bytes of each row. A load could write them.

## Loading

| build | days | views | elapsed for a day |
| --- | --- | --- | --- |
| `054e98d7` | 8 | 4 | 76 s, of which 52 for `sales`, with the workers 30 to 40% idle |
| `054e98d7` | 9 | Only creating the fifth | 31 s |
| `7163a156`, with [overlapping batches](load-pipeline.md) | 11 | 5 | 90 s |
| `b86511df` | 10 | 5 | 112 s |

Generating a day took 7 to 13 s. A load that was terminated after three days left the workers' tables at their earlier size.

## The method and the final figures

The machines are virtual and share their hosts. Their traffic passes through a tunnel that uses their own cores, and the same work
takes up to twice as long on one as on another. Each figure is from one run; a semicolon separates two.

## 30 workers at a tenth of the density

30 workers of one core and 4 GiB, in ten racks, stored 30 days of 240M sales with two replicas. The layout was
[`layout.sql`](../benchmarks/layout.sql) and [a view for D3](../benchmarks/store-customer-view.sql): 133 GB of `sales` and 49 GB
of views, or 12 GB on each worker. A day took 90 to 112 s to load. Two coordinators had eight cores each, and 1,000 profiles
changed each second. The build was `7e8c6e3a`, with `worker.aggregate_cache=off`.

```sh
run_step() { bin/retail-cluster ... --sales-rows-per-worker 5840000000 --last-days 30 --replicas 2 --set lookup_simulator.update_rate=1000 "$@"; }
run_step --dates 2026-12-02..2026-12-02 start    # then load, and apply both SQL files
run_step --dates 2026-12-03..2026-12-12 generate # then load, and so on
run_step bench steady --dashboard-rate 5 --client-scale 0.0125
```

The views hardly shrink with the density, so a fifth of the analysts
[gives a worker about its load](thirty-machines.md#a-wrong-premise) among 300.

| load | dashboard p50 / p99, ms | analyst first page p99, s | workers' cores | refused or failed |
| --- | --- | --- | --- | --- |
| Target | p99 of 250 | 3 | | 0 |
| 5 dashboards a second, 8 analysts and 2 exports; the first 150 s after a restart | 1,270 / infinite | Over 60 | 13.7 | 73 of 750 dashboards |
| The same, 90 s from the fourth minute | 260 / 1,394 | 50 | 9.7 | 0 |
| The same, 300 s with the faults below | 226 / 1,667 | 20 | 8.0 | 0 |
| 36 analysts, 60 s from the 15th minute | 166 / 781 | Over 60 | 13.4 | 0 |
| Dashboards alone: 5 a second | 135 / 1,249; 146 / 650 | | 1.9; 1.8 | 0 |
| 20 a second; 60 a second | 137 / 780; 175 / 1,962 | | 4.3; 9.2 | 0 |
| 1 a second with views off, 40 queries | 1,241 / 14,058 | | 8.9 | 0 |

**Every latency target is missed.** The [journal](thirty-machines.md#what-remains-by-its-expected-gain) has the causes.

| fault | worst dashboard p99 of 10 s, ms |
| --- | --- |
| None | 490 to 1,750 |
| One link of 20 Mbit/s and 100 ms, for 20 s | 1,510 |
| A worker is killed, and restarted after 15 s | 990 |
| A rack of three workers is cut off for 25 s | 3,200 |
| SIGTERM to one coordinator, and its restart | 2,390 |

The longest release after `SPOOLED` in that run took 4.7 s, against a target of 1 s; the p99 was 140 ms or less in each class.
Every page's row count was checked. The oracle checked 34 answers of dashboards alone, 25 of the first run and 75 of the run with
faults, and all were right; the other samples exceeded its time.
