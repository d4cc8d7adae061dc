# `cluster_join` ignored the search path

**Found by** a model-run review, as a lead that was then reproduced in a test.

**Symptom.** With `search_path = a`, `cluster_join = 'item USING (id)'` was refused, or sorted by `public.item`. Only `a/item` named the other table.

**Cause.** The property's text went to the storage layer, which knows catalog keys and no session.

**Fix.** The planner resolves the name like any other, also as `a.item`. A name that it does not find is still a key, so `a/item` and a table of
`public` outside the path keep working. `cluster_by` accepts the simple name of either table as a qualifier.

**Cost.** One lookup in a statement with the property.

**Test.** `SearchPathTest.theDimensionOfAClusterJoinIsSearchedInThePath`.
