# A plan showed a revoked value as the size of a materialized view

**Found by** independent testing of the change (model-run). A user's materialized view had one group for each number up to a salary,
through a left join. His grant was reduced to the column `id`, and the salary changed to 1912. `EXPLAIN` of a count of his own table
scanned the view, and estimated 1913 rows.

**Cause.** Listings hid that size, but a view served everybody with any privilege on its tables.

**Fix.** While its owner may not read its columns, a view serves only the users who may.

**Cost.** Other users' queries then read the base tables.

**Test.** `ViewAccessTest.noPlanShowsTheSizeOfAMaterializedViewWhoseOwnerLostAColumn`.
