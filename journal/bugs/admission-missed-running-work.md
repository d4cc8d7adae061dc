# Admission did not see running work

**Found by** the soak, and by independent testing of the core under faults (model-run).

**Symptom.** A burst of 100 s of interactive work was admitted whole, and its last query took 93 s. In a cold start of nine nodes on four cores, with a coordinator paused for 13 s, requests waited for over 60 s.

**Cause.** Only waiting requests counted, a retry queued behind newer queries, and expired permits cut the limit.

**Fix.** See [the design](../admission.md). Of the burst, 45 to 64 queries are admitted, and the longest took 15 to 22 s in four runs.

**The cold start is not fixed.** It missed its limit of 45 s in all six runs, on a machine with a load average of 55 to 140 on 32 cores. `922f5f97` missed it too, with 761 waits; the new builds had 65 to 1,083, so these runs show no gain.

| part of a wait | state |
| --- | --- |
| Up to 51 s before a planning thread, which had 3% of a core | Bounded at 10 s |
| Up to 120 s for Flight SQL, of which the coordinator saw 10 s. Hundreds of the load generator's threads waited for its class loader | The generator now makes one call to a server of its own first. The cluster stays cold |
| Queries of the first 10 s took up to 63 s without a retry, while newer ones completed | Open. They are admitted because a stall must refuse nothing. That workers prefer the queries that have used less CPU probably delays them further |
| After its pause, the coordinator took 10 s to find its six closed connections and regain the workers, and its queries made 12 to 17 attempts | Open. The retries now keep their age |

**Cost.** A stall refuses queries once they have waited for 10 s, and a burst as soon as its usual rate predicts over 15 s. On four shared cores, a new cluster with 15% of the load of `steady` refused 243 queries in 65 s, against 225 before. In the
last 20 s those were 2 dashboards and no analysts, against none and 20 (one run each). A cold `host` cluster on 16 cores was not measured.

**After [deferred admission](../deferred-admission.md),** the simulated slow cluster answers within 30 s, and the burst's longest query took 13 to 16 s in three runs. **The real cold start still misses its limit.**
Six runs had 1 to 4 waits above 45 s, the longest 45 to 59 s, and a run before the change had two, of up to 51 s. All but one were analysts or exports, mostly on the paused coordinator.
The compilers take half of the four cores, a first attempt is lost to the pause and a second to a killed worker, and a client that is refused after 10 s then tries the paused coordinator.

| option | result, one or two runs each | decision |
| --- | --- | --- |
| The optimizing compiler at nice 10 | 41 waits above 45 s | Rejected |
| A statement is fast to plan by its CPU time | The planner's p90 wait stayed at 3 s | Removed |
| Batch queries that are 20 s old have permits of their own | Small ones had waited 10 s for the permits of exports. The count of long waits did not change | Kept |

**Tests.** `AdmissionSimulationTest`, `BacklogTest` and `OverloadTest.batchQueriesThatAFaultHasDelayedDoNotWaitForThePermitsOfNewerOnes`. None shows what is open.

**The cold start, measured again.** Three runs each of `547fc941` and `261b2fdd`, side by side on four cores each, had 24, 4 and 1, and 7, 4 and 8 waits
above 45 s. Every wait that the reports list was a Flight SQL request. In a further run on three cores, with 54 such waits, the first Flight submissions
to both coordinators all returned in the 25th second, while HTTP submissions took 1 to 4 s at the median. That points to the load generator's starved Flight
client, and not to admission. It is not confirmed; running the generator on cores of its own would show it.
