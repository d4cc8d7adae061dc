# One lookup row for each group

## Problem

Lookups are read-committed, and a key's fact rows are looked up on many workers at different times. If the rows are then grouped by
that key and the profile changes meanwhile, a customer gets a total that is right for neither version. An independent test saw 2 for
150 in a third of its runs. It blamed `LookupBeforeMerge`, but A2's usual plan, which looks up every fact row, has the same fault.

## Options

| option | verdict |
| --- | --- |
| Remove only `LookupBeforeMerge` | Fixes the reported spellings, and leaves `JOIN ... GROUP BY customer_id` wrong |
| Remember each key's first result in the lookup operator | Works only where one task sees all rows of a key, and needs a table as large as the merge that it was to spare. Not built |
| Read the cache as of one position of the change stream | Would keep the cheap plan. A miss reads the store's current row, for which no earlier version exists, so it needs a retry for keys that changed. Not built |
| Join a snapshot of the looked-up rows, as repeated `WITH` queries do | Scans the facts twice and broadcasts every key's row, which fails at 200M customers. Not built |
| Aggregate first, and look each group up once | Chosen wherever the aggregates read no looked-up column and cannot fail |
| Look each row up, and copy one result to the key's other rows with a window | Chosen for the rest. It shuffles and sorts the joined rows, but spills and so has no size limit |

Groups whose keys do not determine the lookup key stay read-committed row by row. The inner groups of a `DISTINCT` aggregate do not
count as groups, or every distinct count of customers beside another aggregate would sort its rows.

## Cost

`e4b84e15` and `7ea1f111` ran alternately, three times each, on an idle machine: a new cluster on 16 cores with plain `host` tables
(seed 11), `steady` for 20 s after 45 s, and then each query alone seven times. No checked answer was wrong. The second build has all
other fixes of its time too, but A2 is the only query whose time alone has clearly changed.

| measure | `e4b84e15` | `7ea1f111` |
| --- | --- | --- |
| A2 alone, median ms | 131, 117, 139 | 189, 203, 174 |
| Dashboard p50, ms | 14.5, 13.9, 12.3 | 12.2, 17.2, 17.2 |
| Dashboard p99, ms | 54, 37, 28 | 29, 60, 56 |
| `BUSY` answers, with the warm-up | 158, 0, 0 | 50, 1,224, 1,498 |
| Analysts refused in the measured 20 s | 0, 0, 0 | 0, 796, 970 |
| Cores of the three workers | 6.9, 5.8, 4.4 | 7.0, 11.8, 11.9 |

So the cost is larger than A2's 1.4 times. In two runs of three, the cluster had apparently not worked off the backlog of its cold start
after 45 s, and still refused analysts. That A2 causes this is an inference; it was not run with the other fixes alone. An independent test also saw selective lookups under near-unique groups take 4 to 10 times as long.

## Regaining the filter

The lookup's filter no longer shrank the aggregation: A2 grouped and exchanged 2.8M customers instead of 230,000.

| option | verdict |
| --- | --- |
| Look up first, and at the end drop each key that has had a failing version | Exact, but the last step needs the replaced rows of changed keys, which it lacks for a key that it had not cached. Not built |
| Look up first, and send the rejected keys to the reducers | Exact. The keys are sparse, so they cost nearly as much as their groups, and a Bloom filter would drop right groups. Not built |
| **Collect the passing keys in a first scan, and aggregate only their rows** | Chosen (`LookupReduction`). All tasks probe one image, so a group is complete or absent, and a key outside it was seen to fail |

The second scan's probe took 18 ns a row, although 93% of the rows missed. A join now builds a Bloom filter of a medium image once it has missed
as often as the image has rows (`LazyKeyFilter`). The probe then took 7 to 17 ns, in runs under other loads of the machine. The planner omits the first scan on large
clusters, where every worker would fetch all passing keys, and for views with many rows for each key. Its cost model first omitted it for `layout.sql` on `host` too,
because it put large aggregations at less than half of their measured cost.

A2 ran alternately on three clusters of three workers, which shared four cores of a heavily loaded machine. They had the last 30 days of `host`, warm caches and 1,000 changes a second.

| ms, three rounds | `e4b84e15` | `922f5f97` | with the first scan |
| --- | --- | --- | --- |
| Plain tables: the workers' CPU | 527, 487, 501 | 1,044, 1,106, 1,044 | 739, 697, 698 |
| Plain tables: first page | 214, 207, 210 | 407, 443, 401 | 347, 321, 336 |
| With the five views: the workers' CPU | 286, 382, 319 | 866, 759, 954, in an earlier series | 577, 577, 417 |
| With the five views: D3's CPU, in that earlier series | 17, 20, 18 | 19, 16 (one round was invalid) | 18, 17, 15 |

So about two thirds of the CPU is regained, and less of the latency, because the image adds two serial steps. What remains is the second scan, the image and its probes.
With the views, D1, D2 and A1 did not differ beyond the noise. `steady` was not repeated. The plans of A3 and D4, and of the other joins with `product` on plain tables, were not representative,
because 30 days have fewer sales than products.

## What remains of the cost

`e4b84e15` and `9aa21e9a` ran A2 alternately, 40 times in each of three rounds, on the last 40 days of `host` (seed 21, with 50,000 products). Three workers shared three cores of a heavily loaded machine.
They took 444, 440 and 448 ms of CPU for a query, against 545, 580 and 571 ms. The plans differ only by this fix, and a profile of one worker shows no single hot spot:

| samples | `e4b84e15` | `9aa21e9a` |
| --- | --- | --- |
| Lookups | 707 | 734 |
| The probe of the passing keys, with its Bloom filter | | 315 |
| Aggregations | 255 | 388 |
| Building and loading the image | | About 130 |
| Scans | 67 | 105 |
| Everything else | 450 | About 510 |

By those samples, the image's build and load take about 30 ms of CPU in series, which further cores do not shorten.

| option | verdict |
| --- | --- |
| Prefetch the slots of aggregations from 256 KB on, and remove NULL keys after the Bloom filter | Built. Both fell in the profile, but the workers' CPU did not: 663 ms against 674 ms, as means of five alternating rounds that ranged from 625 to 737. Dropped |
| Broadcast only a Bloom filter of the passing keys | Exact, because every task drops the same keys and the last lookup drops the false positives. It would remove the first aggregation, its exchange and the index, but needs new plan steps and a merge of filters. Not built |
| One scan, and repair the groups of the keys that changed meanwhile | A key that passes now is complete only if its earlier versions passed too, which a worker that had not cached it cannot know. At 1,000 changes a second, nearly every query has such a key. Not built |

## A rule for every plan

Testers then found partial totals after a left join, in a stored `WITH` query, in a union and in a window. The proof had the wrong direction: it protected only what it recognized.

| option | on one host | on 300 workers, with retries and backup attempts | verdict |
| --- | --- | --- | --- |
| The query keeps one version of each row, on each worker | A2 would regain its single scan, at about 560 ms of CPU for 845, by the sum of its steps | Not exact: two workers keep different versions, and a backup attempt a third | Not built |
| The query reads all caches as of one position of the stream | The same | Changed rows need an undo log, about 150 for an A2. A miss has no earlier version, so each needs a further barrier, and each changed key an agreement of all workers. A gap or a store without a stream needs the next option anyway | Not built |
| Every key is looked up in one task | Totals by city would aggregate by customer first: about 1,300 ms for 390, going by similar plans | D3 would shuffle its 16.8M rows | Too slow |
| **The same, unless it is proven unnecessary** | See below | A partition is computed and repeated as a whole, so retries and backups need nothing new, and there is no new message | Chosen |

`LookupVersions` examines the final plan, with its snapshots. A join is exempt only if nothing above it combines rows, or if its key is used only to join. `ColumnLineage` connects columns through every
function, equi-join and union, in both directions, so an unknown shape costs time rather than a total. Its switch over the plan's nodes has no default. A pinned join needs distinct keys, or else gets the window.
Joins that feed one aggregation side by side share a snapshot. Groups by a looked-up column alone, even a unique one, count as totals by segment, because a lookup table has no statistics that would tell them apart.

`LookupVersionTest` draws from 8,448 shapes, also as writes. It passed 400 seeds. Of 120, 45 fail without the windows, and 9 without the shared snapshots. Its first store reported each read as a change, and the test passed whatever the plan:
the coordinator read each changed row and pushed one version to all workers. A second test now shows that workers do disagree.

Three workers shared four cores of a loaded machine, over 8.2M sales. These are the workers' ms of CPU, from one series for each build:

| query | `3268ded8` | `b0c952c3` |
| --- | --- | --- |
| A2 | 1,000 | 1,011 |
| Totals by city | 392 | 384 |
| Totals by customer and channel | 1,066 | 1,110 |
| Distinct customers by segment and channel | 1,384 | 1,422 |
| Totals by customer, of a union of two joins | 3,486 | 5,502 |

A first version sorted the rows for totals by customer and channel, at 3,650 ms. Groups that nothing combines again need no sort.

**A2 did not regain its speed.** Its plan is unchanged, and one scan would need agreement on the keys that changed meanwhile. Of its steps' 900 ms, the first scan's lookups take 408, which one scan needs too.
The second scan, its probe and the first aggregation take about 300. Without the first scan, A2 takes 1.4 to 1.7 times the CPU. A Bloom filter in place of the image remains the next step.
