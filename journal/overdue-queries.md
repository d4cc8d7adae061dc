# Serving overdue queries in the order of their submission

## Problem

Admission bounds the *mean* wait of a backlog, and so assumes that queries end roughly in the order of their arrival. Workers did not serve them so.
Two loads showed it: a [cold start under faults](bugs/cold-start-starved-its-first-queries.md), and [heavy queries in little memory](bugs/heavy-queries-waited-until-the-load-ended.md).
A build that logged each attempt's states, CPU time and queue time found three causes.

| cause | measurement |
| --- | --- |
| Shares multiply. One of 25 applications has a 25th of the time, and a query above its lowest level a tenth of that | Attempts with 26 ms of CPU time were queued for 29 s, and one with 80 ms lived for 53 s |
| An attempt above its fair share of memory is rejected from 70%, and small ones are admitted until 97% | Applications were rejected for a whole load of 50 s |
| Each rejected application retried every 24 ms | Up to 1,238 retries of one query |

## The design

A query is *overdue* after 5 s. Until then nothing changes, so a healthy cluster is scheduled as before.

- **CPU.** A user's overdue interactive queries form one queue, ordered by submission, whose share equals that of all the user's other interactive queries. That order is about the same on every worker, and a retry keeps its position.
- **Memory.** The oldest overdue attempts, up to a quarter of the user's share, have thresholds between those of large and of small queries. The rule has no state: when an older attempt arrives, the youngest loses the preference.
- **Retries.** The backoff grows by 20 ms with each consecutive rejection, up to 160 ms.

## Options

The storm is 60 clients with 60 statements and cancellations, on two coordinators and four workers of 150 MB. All figures are single runs on a shared machine, whose speed varied by a quarter.

| option | result | decision |
| --- | --- | --- |
| No change | Storm of 70 s on three cores: queries of its first second took 72 s | |
| The CPU queue alone | Storm of 100 s on two cores: p99 83 s, maximum 88 s, and 1,056 rejections of one query | Not enough |
| With memory and backoff. The overdue queue has the weight of the applications that have a queued task | The same storm: p99 58 s, maximum 80 s. The cold start passed twice and failed once | Light applications seldom have a queued task, so together they still preceded the queue |
| The overdue queue and all other queries have equal shares (chosen) | Storm of 180 s on two cores: p99 36 s, maximum 51 s | |
| Reject younger attempts while an overdue one waits | Not built: one application would block the dashboards of its user | |
| The CPU queue for batch work too | Not built: the ranges of an export are minutes old, and would precede short analyses | |
| The optimizing compiler at nice 10, because the compilers took half of a cold worker's CPU time | Cold start on three cores: 230 waits over 45 s, against 222 without any change | No gain |

**Wrong guess.** The long waits of the cold start seemed to be specific to Flight SQL. It added about 6 s to them, which only made its requests the first to exceed the limit.

## Costs and limits

- While a user has overdue queries, that user's other interactive queries have half of their former share.
- A query that has long been rejected notices free memory up to 140 ms later.
- The order adds no capacity. A fixed pool of clients with heavy queries still waits for as long as all its queries need, and the cold start still exceeds 45 s on three cores.
