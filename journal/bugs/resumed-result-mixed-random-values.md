# A resumed result mixed two evaluations of `random()`

**Found by** independent testing of resumption (model-run). Each customer drew `random() < 0.5` and was then joined to four campaigns. After a worker's
loss, 163,322 of 500,000 customers had both values, and the query reported no error.

**Cause.** The hash that verifies a resumed result omits volatile columns. That is sound only if each row has its own evaluation. `Determinism` let such a
column pass a one-to-many join, whose copies of a probe row share one.

**Fix.** A join that outputs a volatile column keeps `hasSameRows` only if it provably emits each probe row at most once: by its type, or by unique keys
that the plan records. Otherwise the result is deferred. The rule also covers lookup columns. Every other step that can repeat or combine rows already
gave up on volatile input.

**Rejected.** Seeding `random()` by a row's position would repeat it, but needs an order of each split's rows through all operators, and does not help lookups.

**A lead that was no bug.** `0.0` and `-0.0` as tied sort keys cannot fail a resumed result: they hash alike, and sorts and merges order them by sign.

**Test.** `ResultSequencesTest.aVolatileValueThatSeveralRowsShareIsDeferred`.
