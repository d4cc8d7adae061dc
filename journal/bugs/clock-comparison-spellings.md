# A comparison with the clock converted text, and missed other spellings

**Found by** an independent test of the [previous fix](clock-as-default-of-column.md).
`(coalesce(sold_at, now()), time_text) < (?, '2026-03-01T10:00:00Z')` was a type error, and
`extract(epoch FROM coalesce(ended_at, now()) - ?)` was off by the client's offset.

**Cause.** `LocalComparison` converted every literal that ends with an offset, and did not apply to a difference.

**Fix.** A field that is text in all listed rows keeps its values. A field of a difference counts as a comparison. The cost was not measured.

**Second fix.** In `?::timestamp`, `coalesce(?, sold_at)` and `coalesce(ended_at, ?)`, the parameter is a `timestamp`, whose offset was dropped
before it met the clock. `LocalTimeParameters` now records what it is compared with. If pgjdbc starts its session outside UTC, the offset
applies beside an instant, and goes to `LocalComparison` beside a column with the clock as its default. The cost was not measured.

That fix [ignored the session's zone](client-zone-of-session.md). A column is still [compared with the clock in UTC](columns-without-a-zone.md).

**Tests.** `ParameterDifferentialTest.eachBranchIsComparedByItsKind` and `aLocalParameterIsComparedWithTheClockInItsZone`.
`aLocalColumnIsComparedWithTheClockInTheClientZone` is expected to fail.
