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
