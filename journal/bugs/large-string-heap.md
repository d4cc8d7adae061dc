# One large string ended a worker and then its replica

**Found by** an independent stress test: `note LIKE repeat('%a', 15000000)`, and `upper` of 370 MB of text other than ASCII.

**Cause.** A compiled `LIKE` pattern has two objects for each wildcard. Letter case, casts from text and regular expressions copy each value
to the heap, several times over. Strings may have 1 GB, which is a worker's whole heap.

**Fix.** A `LIKE` pattern is charged to the [operators' heap](operator-heap.md). `HeapCopyingKernel` lets threads take turns with values above
64 KB, and refuses one above 1/32 of the heap. Charging those copies to the operators was rejected: sixteen tasks that each meet one 5 MB
document would have failed, although each copy lives for one row.

**Cost.** One pass over the lengths of each batch. Those functions refuse values above 32 MB on a default worker.

**Test.** `ExpressionLimitsIT.oversizedExpressionsFailAlone`.
