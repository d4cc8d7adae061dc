# `ARRAY(SELECT unnest(...))` sorted its elements as text, and two `array_agg` did not correspond

**Found by** independent testing of read-only SQL (model-run). `ARRAY(SELECT generate_series(1, 12))` was `{1,10,11,12,2,...}`.

**Cause.** A concatenation sorts each group, and without an order its only key was its own text.

**Fix.** `NaturalOrder` derives keys for the order that PostgreSQL's rows have without `ORDER BY`: the index of an element, of a row
of `VALUES` and of an operand of `UNION ALL`. Concatenations and a correlated `LIMIT` use them. All concatenations of one
aggregation then break their ties by the same columns, so they also share one sort.

Adding a sort to every set-returning call was rejected, because a top-level `unnest` of a large table would have paid for it.
Equal arrays of several rows in one group still interleave, and a recursive query has no order; SQL promises neither.

[A later fix](collected-elements-carried-their-array.md) replaced the array as the key of its row.

**Test.** The orders in `postgres/arrays-and-json.sql`.
