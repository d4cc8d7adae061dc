# `x < ANY (array)` evaluated the array's window function or aggregate over one row

**Found by** independent testing of read-only SQL (model-run).

**Cause.** The binder moved the array's syntax into a new `SELECT unnest(array)`, to which its windows and aggregates then belonged.

**Fix.** The array is bound once, in its own query, and the subquery is built from that value. `ARRAY(query)` is the only other
place that wraps syntax in a query, and it wraps a whole query.

**Test.** The last quantified comparisons of `postgres/arrays-and-json.sql`.
