# 30 machines at a tenth of the real density

## Questions

The slices measure one warm worker, and the miniature has 1/1,200 of the rows. One 32-core machine has neither the disk (330 GB) nor the
separate page caches and links for the following, so only machines can answer them:

1. With 240M sales on each one-core, 4 GiB worker, which is a worker's share in the test on 300, does `steady` hold at 1/16 of its rates,
   with the declared layout and live profiles? Where do the time and the memory go?
2. How long does loading take with the views, and how much disk does it need?
3. Does a confirmed write or a durable result survive the loss of unsynced writes?

30 workers are the fewest that keep that share at a tenth of the density. The scripts were rehearsed with three local workers.

[Scaling](../docs/scaling.md#30-workers-at-a-tenth-of-the-density) has the method and the final figures. The machines were held for two hours, or 118 core-hours,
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
