# A materialized view had expressions that the previous release cannot read

**Found by** independent testing of upgrades (model-run), before any release. A view with an array cast, created before `cluster finalize`,
was `DATA_CORRUPT` on `e4b84e15`, where every backup and drain then failed. Views with `to_char` of a `DOUBLE` or `[[:punct:]]` failed after
the next `INSERT`.

**Cause.** The binder's new forms went into the stored definition at any cluster version. Constraints, layouts and persisted results
store no expressions, and a plain view only its text.

**Fix.** Every definition comes from `ViewPlanner.analyzeQuery`, which at version 10 checks it with `Version10Expressions`. That lists what
the previous release has, not what is new, so a later function, argument or kind of expression is refused without a change. A new meaning
inside a literal, as the mark of a pattern is, still has to be named there.

Storing the earlier forms instead would have kept their wrong rounding and matches in the view for ever, and not in its query.

**Cost.** Such a view is `UNSUPPORTED` until `finalize`. One that a widened column gives such an expression is invalid until then.

**Test.** `ViewDefinitionTest.clusterVersion10RefusesAnExpressionThatItsReleaseCannotEvaluate`, `Version10CatalogTest`.
