# In an outage of the lookup store, admitted queries waited over 80 s for their error

**Found by** independent testing of the core under faults (model-run), with 60 lookup joins a second on two small workers.

**Cause.** Attempts that waited for the store filled the workers' memory. The rejected ones then retried one at a time, and each had to time out on the workers before it could fail.

**Fix.** Rejected attempts are paced for each application, with a limit that rises as workers accept them. A query that is `lookup.timeout` old fails on its coordinator while the attempts of others confirm the outage. See
[the design](../admission.md). The longest wait fell from 83 s to 22 s.

**Cost.** In a Redis Cluster, such a query can fail although its own keys are on a healthy primary, if no query with lookups has succeeded for 5 s while others timed out.

**Test.** `RetryBudgetTest.aWaitingQueryFailsOnlyWhileTheAttemptsOfOthersConfirmAnOutageOfTheStore` and `AdmissionSimulationTest.rejectedQueriesUseTheMemoryThatThereIsAndDelayNoOtherApplication`.
