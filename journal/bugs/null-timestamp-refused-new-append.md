# One NULL timestamp made a new append look like a repeat

**Found by** an independent test of [the row sample](row-sample-missed-earlier-append.md); no release had it.

**Symptom.** `72eaf68` had appended one day's rows of `(id, time)`. After a drain, the next day's `--on-workers` append of the same ids was refused
if a time was NULL.

**Cause.** Any NULL might be a NaT that `72eaf68` stored as a finite timestamp, so the whole column was left out of the hash of every row.

**Fix.** The column is hashed. On both sides, a NULL or an infinity counts as the finite value that `72eaf68` stored for it. Only the
column's bounds are still ignored.

**Cost.** One copy of each timestamp column while it is hashed; not measured. NULL and `-infinity` have the same hash.

**Test.** `RowSampleTest`. Its test that such columns are not compared was replaced.
