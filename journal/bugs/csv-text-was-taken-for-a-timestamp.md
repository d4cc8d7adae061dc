# CSV text that resembled an exported timestamp was refused or converted

**Found by** independent testing of the [new forms of timestamps](values-changed-or-refused-on-input.md) (model-run):
`12345-67-89 10:00:00` failed a load, and the range `2026-01-01 10:00-11:30:00` became a `TIMESTAMPTZ`. Both had been text.

**Cause.** The patterns checked only the number of digits.

**Fix.** A timestamp after 9999 must exist and be in range. An offset has seconds only if they are not 0, and only until 1972, since
when no zone has had any.

**Cost.** A valid timestamp with a year of five or six digits is still inferred as one.

**Test.** `ColumnTypeResolverTest.textThatOnlyResemblesAnExportedTimestampStaysText`.
