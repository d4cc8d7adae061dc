# A comparison with the clock converted text, and missed other spellings

**Found by** an independent test of the [previous fix](clock-as-default-of-column.md).
`(coalesce(sold_at, now()), time_text) < (?, '2026-03-01T10:00:00Z')` was a type error, and
`extract(epoch FROM coalesce(ended_at, now()) - ?)` was off by the client's offset.

**Cause.** `LocalComparison` converted every literal that ends with an offset, and did not apply to a difference.

**Fix.** A field that is text in all listed rows keeps its values. A field of a difference counts as a comparison. The cost was not measured.

**Open.** In `?::timestamp`, `coalesce(?, sold_at)` and `coalesce(ended_at, ?)`, the parameter is a `timestamp`, whose offset is dropped
before it meets the clock. No fix was attempted; a session with a time zone would be one.

**Tests.** `ParameterDifferentialTest.eachBranchIsComparedByItsKind`. `aLocalParameterIsComparedWithTheClockInItsZone` is expected to fail.
