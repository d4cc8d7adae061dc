# Evaluations of one relation disagreed

Independent tests of the SQL layer and of lookup tables found several queries in which a relation that the text names once gave
different rows to its consumers:

| query | symptom | cause |
| --- | --- | --- |
| A `WITH` query with `random()` beside `DISTINCT ON` | A quarter of the rows had both `draw < 0.5` and `draw >= 0.5` | The value hashed columns by which the window had not broken its ties |
| `< ANY` or a row's `IN`, over a bare `LIMIT` | FALSE where only TRUE or NULL was possible | The subquery ran up to three times, unchanged |
| A second reference to `LIMIT` or `OVER ()` above an ordered derived table | Other rows than with one reference | The tie breakers replaced the order of the input |
| A correlated subquery, or two references, over a changing lookup row | Rows were missing | Each evaluation asked the store again |

Writing the tests showed two more: `WITH t AS (VALUES (random()))`, and the copies of a subquery that `CASE (SELECT ...) WHEN` makes.

**Cause.** Four binders each had their own rule for repeated queries, and a fifth rewrote the outer side of correlated subqueries.

**Fix.** `Repeatability` is now the only rule. It walks a bound relation from the top with the columns that its consumer reads, so each
sort and window breaks ties by what the nodes above it depend on. The binders call it wherever they copy a relation.
`LookupSnapshots` runs after the optimizer: each copy of a lookup joins a private image, which holds the rows of the previous copy's image
and those of its own new keys, absent keys included. The outermost stage builds and leases these images, so a lost one restarts all
their readers together. [Floating-point sums](reproducible-sums.md) have their own pass.

**Rejected.** Storing the whole relation once is simpler, but it stops filters from reaching the scan, puts all rows through one task,
fails beyond `broadcast.max_size`, and cannot handle a `WITH` query whose lookup keys come from outside it.

**Cost.** A repeated lookup reads its probe side once more for each copy, the copies run one after the other, and the looked-up rows
must fit `broadcast.max_size`. Not measured.

**Tests.** `ExpectedValueTest` (`referencesToAWithQueryHaveTheSameRows`, `subqueryThatThePlanRepeatsHasOneResult`,
`secondReferenceKeepsTheOrderOfADerivedTable`) and `RepeatedLookupTest`. The first `DISTINCT ON` case passed without the fix, because its
key read the unique column; the key had to come from a derived table.

The memory limit of that cost is [gone](small-with-query-over-many-lookups.md#other-repeated-lookups).
