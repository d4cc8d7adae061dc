# A customer's total was partial after a filter on the name, a self-join or a second lookup

**Found by** independent testing of the lookups (model-run), with three workers and Redis. A customer with 800 sales had counts such as 787, 170 and 400 while profiles changed.

| shape | cause | fix |
| --- | --- | --- |
| `WHERE c.name = '...'`, or a first and a last name | Conditions counted only on the key's own lineage, and identifiers only one column at a time | Groups and conditions use one set of identifying columns, and several columns may identify together |
| `id IN (SELECT 17)`, or a join with `VALUES` | It was taken for a join | A constant counts as a condition |
| `sale_id IN (SELECT sale_id FROM sale JOIN profile ...) GROUP BY customer_id` | Two scans of `customer_id` were unrelated | Connected scans of one table equate all their columns |
| Two joins or `IN` tests with one lookup table, in sequence | Only joins side by side shared a version | All share a snapshot, and no aggregation moves below one of them |

The last fix costs what the union's does: an image of all looked-up rows. With 4M sales and 500,000 keys, the workers' CPU rose from 1.48 to 1.69 s (medians of five warm executions, one series each, loaded machine). Merging the two joins into one would avoid it, and is not built.

The fixes exposed a second fault. The search that decides `NULL NOT IN (...)` counted as a join whose rows are combined, so a total by customer over 100 rows
looked up 2M keys instead of 99. The search now has its own column ids, and an uncorrelated existence test passes no rows on.

**Not covered.** Groups by a unique looked-up column, or by an order or card that belongs to one customer, use the key only to join, and are read-committed row by row.

**Tests.** `LookupVersionTest.indirectUsesOfTheKeySeeOneVersion` and `RepeatedLookupTest.totalsByKeyAfterNotInSearchNoFurtherKeys`.
