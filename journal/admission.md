# Admission by running work

[Deferred admission](deferred-admission.md) has replaced the estimate for bursts and the detection of an overload that this entry describes.

## Problem

Admission counted only the requests that waited for a permit, and extrapolated the age of the oldest by at most three times. So nothing was refused in the first 5 s of any backlog, and 160 attempts that shared the workers did not count.
Each later wait had its own rule: a rejected attempt joined one queue that admitted one retry at a time, a retry went behind newer queries, and one expired permit cut 80 permits to 27.

| case, on `922f5f97` | result |
| --- | --- |
| A burst of 373 queries of 0.27 s | All admitted; the longest took 93 s against a limit of 15 s |
| 60 lookup joins a second while the store is paused | The longest waited 83 s for its error |
| 300 workers, 200 dashboards a second | 160 completed. D2's 16 workers were saturated, D3 took 15 s, and D1 and D4 were refused too |
| 300 workers, four times the rates of `steady` | A1 waited 29 s for one of four permits, and 43% were refused, while the median worker was 41% idle |

## The design

`Backlog` holds every query from its admission until it completes or waits for its client or the store. For each application and for the class, `BacklogMeter` measures the interval between completions. Their product is the next query's
response time. It needs no cost model and no messages between coordinators: whatever slows the cluster lowers the measured rate. The planner, waits for images and `max_running_queries` use the same class.

| estimate | for | why not alone |
| --- | --- | --- |
| The count times the interval of earlier, ended backlogs | A burst, before any of it completes | It knows nothing of a new statement or a slower cluster |
| The count times the recent interval, at most 1.5 to 3 times the oldest query's wait | A cold or degraded cluster | A burst has arrived before anything has waited |
| In an overload, the count times the recent interval, against twice the usual response time plus 0.3 s | Keeping admitted queries fast | It would refuse in every stall |

A query has one start time, by which every queue orders it within its application. All its waits for faults share 30 s. `RejectionQueues` paces each rejected application by itself, with a limit that rises with each accepted attempt.

**The deadline drops no query.** An admitted query must finish, so its age only gives it precedence, or ends a wait that cannot succeed. Only a statement that still waits for the planner is refused by a timer.

## What failed

`AdmissionSimulation` runs the real admission of several coordinators before workers that share their capacity among applications. Its four dashboards cost 0.3, 0.7, 2.5 and 0.5.

| option | result | decision |
| --- | --- | --- |
| Detect an overload only for the whole class | The expensive dashboard alone is overloaded, and the mean hides it: p99 4.4 s at 1.3 times the capacity, and 16 s with eight coordinators | Each application's backlog can start one |
| Learn the usual response time from zero, and only while at most four queries run | Queries of 1 s fell from 50 to 10 a second after an overload, because refusals lower the rate that justifies them | An unbiased mean, and a margin of twice that |
| Cap the overload's estimate by the oldest query's wait | Queries that end together leave only young ones: p99 2.7 s instead of 1.1 s | Removed |
| No minimum count in an overload | The best p99 in simulation, 1.0 s. A real cold cluster on four cores then refused 1,633 queries, 45 of them dashboards after 45 s, against 666 and none before: queries were slow for another reason, so the overload never ended | It needs 16 queries of one application, or 16 to 80 in all |
| Start an overload at any growth by eight queries during a surge | Independent testing (model-run) had 6 to 231 refusals in 8 s for fixed pools of 24 to 60 clients, whose median was at most 0.17 s | It starts only at the minimum count in all, after new maximums for 0.3 s. The tables below precede this change |
| Trust the rate fully after a few completions | A simulated stall of half the dashboards for 7 s refused some | The factor rises from 1.5 to 3 over 768 completions |
| Leave the planner's backlog at 30 s | Cold planning threads with 3% of a core made submissions wait up to 51 s | 10 s, and the backlog is refused at that age |

The minimum count costs latency where a cluster completes few queries. Admitted p99 in the simulation, in the 30 s that follow the first 10 s of an overload, one seed; the workers were always busy:

| coordinators | capacity a second | at 1.3 times | at 3 times |
| --- | --- | --- | --- |
| 1 | 2,000 | 0.42 s | 0.57 s |
| 4 | 1,000 | 0.59 s | 0.91 s |
| 4 | 150 | 2.0 s | 1.2 s |
| 8 | 150 | 4.9 s | 9.5 s, still from the onset |

**So the target of 1 s is missed at 150 a second.** An overload of a coordinator that has had no lower load before is found only at the long limit.

On a real cluster, 400 dashboards a second followed 30 a second: three workers and the client on four cores of a shared machine, measured for 20 s after 15 s, one run each, answers not checked. The builds also differ in other changes.

| build | completed a second | admitted p50 / p99, ms | p99 at 30 a second, ms |
| --- | --- | --- | --- |
| `922f5f97` | 149 | 481 / 2,703 | 318 |
| With this design | 193 | 329 / 1,244 | 174 |

## Batch permits

An attempt on 300 workers mostly waits for the slowest, so the limit there is now 12 instead of 4. It falls back to 4 while more than four interactive queries are delayed. Writes have their own permits, because the plans of a load
held all four for 10 s each. A retry avoids the workers that have rejected it, up to an eighth of the cluster. These three follow from the tables of the 300 workers, and have only simulated tests.

## What remains

- **The first 10 s of a cold cluster are admitted,** since they look like a stall that must refuse nothing. If an application arrives five times as fast as it is served, its last query takes 50 s. See [the cold start](bugs/admission-missed-running-work.md).
- A burst of a statement without history is judged by its class alone.
- The code is about 500 lines longer than what it replaces, although five mechanisms are gone: the estimate of each queue, the count of image waits, the cut after congestion, the shared queue of retries, and the order of arrival in an overload.
