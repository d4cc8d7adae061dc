# One silent Redis node or one cut-off worker failed lookups

An independent test of the lookup connectors found three faults.

| symptom | cause | fix |
| --- | --- | --- |
| One silent Redis Cluster node failed every lookup | Reading the topology waited for it until the lookup timed out | Each node has 2 s |
| A worker without a link to the store failed subqueries | A retry could not avoid the builder of the subquery's image | The retry is a build on another worker. The builds share one `RetryPolicy`, so an outage still ends the query after two failures |
| A cluster's wrong password was retried for 22 s | The client reports it only in suppressed exceptions | They are inspected. Messages also no longer show the password's length |

**Cost.** A cluster's node must complete a handshake within 2 s.

**Tests.** `RedisSourceTest.aSilentNodeDoesNotFailTheLookupsOfOtherNodes`, `wrongPasswordOfAClusterIsNotRetried`, and
`RedisQueryTest.aSubqueryAvoidsABuilderThatCannotReadTheStore`.
