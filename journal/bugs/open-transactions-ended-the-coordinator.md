# Open transactions ended the coordinator

Independent testing of the core (model-run) ended a coordinator with an empty catalog: by 976 views of 1 MB in one transaction, and by 50
temporary ones in each of 20 transactions. It also saw that a staged `UPDATE` retains its list of keys.

Staged operations were charged to nothing, and `CatalogLimits` checked each draft alone. `WriteTransaction` now charges the entries that each
statement writes, and the filter or definition that it retains, to `query.heap_limit`. All transactions together get half of that, because
an idle one would otherwise leave its user no heap to plan a `COMMIT`. The refusal is `BUSY`, or `MEMORY_LIMIT_EXCEEDED` if the transaction
alone needs over half of what all may take. A `COPY` whose buffers can never fit was `BUSY` too, and now follows the same rule.

Each staged operation also kept the state in which it was planned, with its own copy of all earlier entries of the transaction, so the heap
was quadratic in the statements. It now keeps a persistent map of them, and computes the state when it is replayed.

Cost: with the default heap, the transactions of one user are limited to about 250 MB. A statement counts at least 1 KB. The lists of staged files are not counted.
Committing 3,000 small views took 39 s of the coordinator's CPU instead of 27 s, in one run each, side by side. Staging them took about 50 s with both.

Still open: a staged write keeps the version of the catalog in which it was planned. Two idle transactions, each beside the drop of 1 GB
of views, ended the coordinator when further views were created (`anIdleTransactionKeepsNoDroppedViewOnTheHeap`).

Tests: `TransactionHeapTest`, `CatalogHeapTest`, `CopyHeapTest.aCopyThatCanNeverFitIsNotRetryable`.
