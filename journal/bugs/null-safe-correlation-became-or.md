# A correlated aggregate with `a = b OR (a IS NULL AND b IS NULL)` gave other keys' totals

**Found by** independent testing of read-only SQL (model-run). Four outer rows became twelve.

**Cause.** `JoinKey.match` accepts that spelling as a null-safe key. The decorrelation then rebuilt the condition from the key's two
sides and the function of the original call, which was `OR`. The rewrite of `lookup_key IN (query)` had the same expression.

**Fix.** `JoinKey.createCondition` derives the comparison from the key. The other rewrites that reuse a call's function
(`ImpliedFilters`, `ExistenceJoins`, `SubqueryBounds`, `TimeKeys`) also take their operands from that call.

**Test.** The null-safe cases of `differential/subqueries.sql`.
