# A partitioned join after a top-N lost its order

An independent test of the SQL layer found that `ORDER BY ... LIMIT 20` returned the right rows in a changing order, if the query
left-joined an aggregate of over 10M estimated groups.

**Cause.** `LateMaterialization` moves joins that only add columns above the top-N, because a broadcast join keeps the order of its
probe side. `JoinDistribution` later chose to hash-partition such a join, and nothing sorted again. The second join that fetches a
dimension's columns had the same fault whenever the dimension's image exceeded `broadcast.max_size`.

**Fix.** `JoinPlanner` sorts the output of a partitioned join whose left side comes from a sort (`Relations.findOrder`). That is the
step which destroys the order, so it covers every rule that puts a join above a sort. A sort added by `LateMaterialization` was
rejected, because it would also have changed the broadcast plans of the dashboards.

**Cost.** One more sort, of at most 10,000 rows for a deferred join; not measured.

**Test.** `PlanShapeTest.onlyOneTaskFollowsTheLastSortOfATopN` checks the final plan with low and high thresholds, and the fallback
plan. All four of its queries failed before the fix.
