# Signed zeros duplicated the rows of a resumed window

An independent test of the core killed a worker while a client read `max(delta) OVER (PARTITION BY sensor) ... ORDER BY id LIMIT 600000`,
where `delta` held 0.0 and -0.0. The query ended as `SPOOLED`, with about 12,000 rows twice and as many missing.

The two zeros are tied in every comparison, so the window's maximum depended on the order of its input. `RepeatableValues` took it for
repeatable, the recomputed rows matched no fingerprint, and a satisfied limit does not require every spooled row to recur. The same
mistake was in the sorts that count as total because they cover all columns: `row_number()` could swap two rows that differ only in that sign.

A window's `min` now prefers -0.0 and its `max` 0.0. Sorts and merges order rows by the signs of their zeros after all keys are tied,
which SQL leaves open. Fingerprints that ignore the sign were the alternative, but a cast to text shows it again.

The cost, one more pass over tied rows of a `DOUBLE` key, was not measured. `WindowOperatorTest.theExtremesOfZerosDoNotDependOnTheirOrder`
and `SortOperatorTest.rowsThatDifferOnlyInTheSignOfAZeroHaveOneOrder` show the bug. The original case failed 3 of 3 rounds before, and none after.
