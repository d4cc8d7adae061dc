# Idle results that cannot be recomputed keep their space

**Found** while [the suspension of sorts](idle-sorts-blocked-large-queries.md) was designed. Two analyses without code preceded the partial fix below.

Take a sort by a lookup column whose client has read one page, and whose other rows do not fit in the spool. If the store changes, a new attempt may put a
delivered row after that page, and an undelivered one before it. No choice of its rows then continues the page in order with each row once. The worker's
files are therefore the only copy of a valid remainder.

| symptom | why it remains |
| --- | --- |
| The result keeps its spill space | Deleting the only copy fails an admitted query. Moving it takes as much space on another node, and idle clients can fill any amount |
| A suspended sort waits for it | If both do not fit, one must wait or fail. Keeping the space of a suspended sort free would make every other query wait for an idle client instead |
| It delays a drain | The remainder could move to a node with free spill space. That is possible, but no operator can hand its state to another node, and it was not tried |

Each wait ends when the client reads or deletes its query, or after `query.idle_timeout`. A larger `spool.disk_limit` avoids all three.

One kind could be made repeatable: a sort over a left lookup join whose values are neither sort keys nor filters. Omitting the lookup columns from its
fingerprints is not enough. In `SELECT store_id, segment ... ORDER BY 1`, a new attempt would drop another customer's row of the same store, and deliver one twice.
The lookup key and all other columns would have to become further sort keys of every such export. That was not tried.

A second review looked for a small fix and found none. It wrote no code for these designs:

| design | obstacle |
| --- | --- |
| During a drain, spool the remainder beyond the result's share | It takes the spool space of other admitted queries, and the remainder may exceed the whole spool |
| For an export that lookups filter, deliver only complete splits, so that no attempt repeats a part of one | The coordinator would have to hold the output of every running split outside the spool's limit, and the first page would wait for a split |
| For the same export, continue each split after the last scanned row that was spooled | It is sound, but batches and frame tags count output rows only. Every operator of the chain and the protocol would have to carry the scan's row index |

**Partial fix.** When a drain or a rejected query needs the workers, the root task reads the remainder into the coordinator's spill space
(`BufferingSink`). Once it has every row, it releases the workers and ignores their loss. No row is recomputed, and no limit is exceeded.

Three workers had `worker.memory_limit=32MB`, and `execution.spill_limit=30MB` where space mattered. The spool had 20MB. A client read one page of a sort by a
lookup column with 1.15M rows, which held 25 to 39 MB of the workers' spill space. In each case it later got all its rows, once and in order.

| case | before | after |
| --- | --- | --- |
| `cluster drain` | Still waiting after 30 s | 3.3 s |
| A new aggregation that needs the space | No row in 30 s | 11.5 s |
| A suspended sort that needs the space | No page in 30 s, at row 120,010 of 1.2M | All rows in 10 s |

A first version ignored only the drained worker's disconnection. The attempt restarted until the workers' failure reports were ignored too, and the
drain took 28 s until the workers were released early.

**Cost.** The coordinator holds the remainder (27 MB above) until the query's last row is spooled, and the spills of other root tasks cannot take
that space. A result therefore stops reading ahead [at a tenth of the limit](queued-results-starved-the-coordinator.md).

**Still open.** A remainder that does not fit there keeps its workers, with all three symptoms.

**Tests.** `BufferingSinkTest`. `SortBoundariesTest` and `SpillSpaceTest` have the expected failures.
