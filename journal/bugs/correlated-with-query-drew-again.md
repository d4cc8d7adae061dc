# A nested reference to a correlated WITH query drew other random values

An independent test of [the fix for random samples](random-sample-in-correlated-subquery.md) found that
`WITH w AS (SELECT random() + outer_column AS r) SELECT r IN (SELECT r FROM w) FROM w` was false.

**Cause.** A reference beside the definition derived its values from the seed of the outer row. One in a nested subquery had no seed.

**Fix.** Each reference records the depth of its definition, and is bound with the seed of that depth.

**Cost.** The nested subquery reads one more outer column; not measured.

**Test.** `ExpectedValueTest.referencesToACorrelatedRandomWithQueryAgree`. Of 21 variants on a local cluster, 12 were wrong before and none is now.
Four are `UNSUPPORTED`, as in earlier releases: they have a scalar subquery without an aggregate that reads only a column from two levels up.
