# An outage of the lookup store that followed another failed queries early

**Found by** the [soak of `bd24671d`](../feature-audit.md#runs).

**Symptom.** The store was down for 17 s, served for 1.7 s and failed again. Fifteen queries had `LOOKUP_FAILED` 9.3 s into the second outage.

**Cause,** from the code. A query's time for lookups counted from its submission only. Its backoff of up to 7 s could miss the recovery, and so could a worker, which then failed its next attempts at once.

**Fix.** The first query that completes after an outage ends the backoff of the others. Their time for lookups then lasts until 12 s after the last success, and at most until they are 28 s old.
A recovery in which no query of the coordinator completes stays invisible.

**Cost.** A query that meets both outages gets its error up to 18 s later.

**Tests.** `RetryBudgetTest.anOutageOfTheStoreThatFollowsAnotherFailsNoQueryInItsFirstTenSeconds` and `aRecoveryOfTheStoreEndsEveryBackoff`. `anUnnoticedRecoveryOfTheStoreStartsANewOutage` shows what is open.
