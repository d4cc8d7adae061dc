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
after 45 s, and still refused analysts. That A2 causes this is an inference; it was not run with the other fixes alone. Tables with
`layout.sql` were not measured. An independent test also saw selective lookups under near-unique groups take 4 to 10 times as long.

## An idea that keeps the cheap plan

If the lookup only filters, a total is partial only if the query saw a version of that key that fails the filter. Omitting the group is
then right for that version. So the cheap plan would be exact if the last step dropped each key that has had a failing version since
the query began. That needs the replaced rows of recent changes, which no node keeps. Not built.
