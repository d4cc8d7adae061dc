# Fixed pools of clients and bursts were refused

**Found by** independent testing of admission (model-run). It was new in [admission by running work](../admission.md).

**Symptom.** Of a burst of 1,000 queries that the cluster completes in 1 s, 793 were `BUSY`. A pool of 100 or 150 clients that started at once had 65 to 127 refusals in 8 s. `e4b84e15` refused none.

**Cause.** A burst was judged by the interval of earlier, sequential queries, which is their latency. A pool's start was taken for an overload after 0.3 s.

**Fix.** Such queries are [deferred](../deferred-admission.md) until their own rate is known. The same cases now have no refusal.

**Cost.** A needed refusal can come 10 s later.

**Tests.** `AdmissionSimulationTest.aBurstIsJudgedByItsOwnRate` and `aPoolWhoseClientsStartTogetherIsNoOverload`, and `OverloadTest.aSlowStartAStallAndABurstRefuseNothing`, whose burst is instantaneous again.
