# A cancelled search kept its thread

**Found by** an independent stress test: after `DELETE`, `regexp_replace(v, '.*z|.', 'x', 'g')` on 640 KB kept the workers' threads for over 35 s.

**Cause.** A task notices cancellation between batches, but a global replacement, `strpos`, `replace`, `trim` and `LIKE` can take quadratic time in one row.

**Fix.** A task binds its flag with `Cancellation`, and the searches consult it: after a failed candidate in more than 8 KB, before each regular
expression match, and within a long one through the `CharSequence` that the library reads.

**Cost.** One scoped-value lookup for each match. Not measured.

**Test.** `ExpressionLimitsIT.deletingAQueryEndsItsSearch`.
