# Deferring a query instead of predicting its wait

## Problem

[Admission by running work](admission.md) had to decide at the instant of a submission, from a rate that it could not know yet. It erred both ways.

| case, on `547fc941` | result | `e4b84e15` |
| --- | --- | --- |
| A burst of 1,000 and of 2,000 queries, after one sequential client, with 30 ms on each link | 793 and 1,761 refused, although the admitted ones took under 1 s | None |
| Fixed pools of 100, 150 and 300 clients that start at once, for 8 s | 65 to 127 refused for the first two, and 0 and 2 for the last (two runs) | None |
| A simulated cluster at half of its load, from its start | The last admitted query took 45 to 50 s | |
| A burst of a statement without history | Admitted whole | The same |

The interval between sequential queries is their latency, and says nothing about the capacity. The first seconds of a slow cluster look like a stall, and the start of a pool looks like an overload.
Each of these needs a few seconds to tell apart, and an admitted query cannot be dropped afterwards.

## The design

**A query that does not fit waits before its admission.** A backlog may hold as many queries as complete in the limit, at the rate that they have achieved, and at least 16. That rate starts at 0, so each completion makes room for
several more, as in TCP's slow start. A further query is deferred: its submission has no response yet. It is admitted as soon as it fits into what is left of its limit, and is `BUSY` 10 s after its submission.
So the wait for the planner, the deferral and the wait for the workers have one deadline, and a wrong estimate costs a short delay instead of a refusal or a hang.

A backlog that grows although the usual load is served is a *surge*. It defers what exceeds the short limit of an overload, and refuses nothing unless it still grows after 3 s.

That replaces the rate of earlier backlogs, the count of growth, the cumulative sum of excess submissions, and the factor of the extrapolation. The code is not shorter, because the deferred queries need a queue.

## What failed

| option | result in `AdmissionSimulation` | decision |
| --- | --- | --- |
| The rate as a decaying count of completions alone | Queries that share the workers end together, so the next burst found twice the true rate: 86 admitted of at most 60 | A query's whole lifetime caps the rate |
| That cap for every query | The slowest of the short queries set the rate, and under 80 of a burst with room for 100 were admitted | Only for those that outlast the window of 3 s |
| The minimum count of 16 for an application in an overload | p99 2.0 s with four coordinators at 1.3 times the capacity | 3, but only while 1.25 times the usual load completes, so that a stall still ends the overload |
| The baseline learns from single queries in an overload | They wait for those of other coordinators, so the p99 crept from 1.1 to 1.4 s | Not under that same condition |
| A surge needs a new maximum of the backlog | One of four coordinators stayed at 3.7 s while the others refused | The peak follows the backlog down |
| An overload ends 2 s after its last refusal | It ended between the refusals of a mild one, with a p99 of up to 5 s | 4 s |
| The workers' CPU time of a statement as its cost | Not built: a new statement has none, and it misses every other bottleneck | |

## Results

Ten seeds of the simulation pass its first limits again: a p99 under 1.3 s at 1.3 and 3 times the capacity. The slow cluster answers within 25 to 28 s (six seeds). On real processes, none of the pools and bursts above had a refusal.

## Costs

- A refusal that ends a deferral comes after 10 s instead of at once. Further ones are immediate for 4 s after the last.
- A statement that has never completed runs at most 16 at a time until one has. If those take over 10 s, for example in a stall, its further queries are `BUSY`.
- In a steep surge the newest deferred query goes first, so some queries of a pool's start wait up to 3 s longer than others.
- A pool that keeps growing by a tenth every 2 s for 3 s, while its queries are delayed, is still taken for an overload.
- Writes, and the queries of users with `max_running_queries`, are not deferred. They are refused only once admitted ones have waited for two thirds of the limit, or [a sixth for a steady excess of writes](bugs/queued-writes-exceeded-their-limits.md).

## What it does not bound

Independent testing (model-run) ran 60 clients with heavy queries and cancellations against four workers of 150 MB. Admitted queries waited 55 to 73 s, until the load ended, as on `e4b84e15`. Some had 200 rejections, and others
none and 1 s of CPU time. Probably the latter get too little of the saturated workers as batch work, and keep the memory meanwhile. Refusing every application that competes for memory left the maximum at 58 s, and was removed.
[Overdue queries](overdue-queries.md) has the measured causes and the fix.
