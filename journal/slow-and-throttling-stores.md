# Slow and throttling lookup stores

## Throttling

**Problem.** A store that served 50,000 keys a second failed a lone export. Each worker had 192 requests in flight with independent backoffs, 96% of all requests were
retries, and a request that kept losing timed out. A dashboard's request competed on equal terms.

**Choice.** A throttled attempt waits in one queue for its shard, which repeats one attempt at a time, interactive ones first, and its timeout restarts at each response.
The interval does not grow, because a worker that backs off further loses every slot to the others. `AdaptiveLimit` halves the bulk requests and bytes on throttling, and
lowers them while the fastest response of a round trip is delayed. The minimum is used because a mean would also react to jitter and outliers. It starts at the maximum, so a
first query still needs one round trip. The effect of the delay rule alone was not measured.

An export of 1.1M rows beside 40 runs of D4, at 20,000 keys a second, three workers on three shared cores, one run each:

| | before | now |
| --- | --- | --- |
| The export | `LOOKUP_FAILED` after 24 s | Complete in 32 s |
| D4, median and maximum | 37 and 5,268 ms | 75 and 156 ms |
| Retries | 50,582 | 2,621 |

## Latency

**Problem.** Queries that waited for a store with 4 s of latency held all run permits, and their timeouts counted as congestion, so most dashboards without lookups were refused.

**Choice.** After 200 ms, and then at up to 1 s intervals, the coordinator asks the dispatch tree whether a worker has waited 100 ms for the store, and if so releases the
permit. A message from each waiting worker would cost the coordinator one for each worker and query. The search for stragglers asks the same, and starts no backup for a
waiting worker. That alone would make a worker that cannot reach the store delay every query by `lookup.timeout`, so a minority that waits far longer than the others still gets one.

`steady` with 80 dashboards a second and a third of the other clients, 30M sales, 1,000 updates a second, servers on 16 quiet cores. Three runs of 25 s for each state:

| store | D1 p50, ms | D1 p99 | D2 p99 | workers' cores |
| --- | --- | --- | --- | --- |
| 5 ms | 13.0, 13.9, 13.9 | 25, 32, 25 | 27, 32, 25 | 1.6 to 1.9 |
| 4 s | 12.0, 13.1, 12.6 | 38, 42, 35 | 35, 39, 38 | 2.0 to 2.1 |
| None | 10.3, 10.5, 10.2 | 61, 38, 40 | 68, 44, 61 | 3.6 |

No D1 or D2 was refused or failed. Their p99 misses the target of 1.25 times: it is 1.2 to 1.5 times with 4 s, and 1.2 to 2.5 times without a store.

With 500 ms and 10 dashboards a second, the store served 54,977 keys with 9 backups, against 63,233 with 12 before (one run each). That load did not reproduce the repeated
lookups in the earlier build, so only `AttemptRaceTest` shows the new rule.

## The CPU time of an outage

The guess was that the coordinator's repeated attempts double the workers' CPU time. That is true only once the outage is long. Before that, the cause was in the
workers: each request in flight retried on its own, and each retry opened a connection. After 64 failures without a response, all requests to a shard now share one
retry every 50 ms, so its return is still noticed within the longest backoff.

20 queries like D3 a second, three workers on three shared cores. CPU seconds of all workers in 12 s, without compiler threads, one run each, side by side:

| store | before | now | one worker's retries, before and now |
| --- | --- | --- | --- |
| 5 ms | 3.2 | 3.2 | 0 |
| Killed, the first 12 s | 10.5 | 5.8 | 10,343 and 299 |
| Killed, from 28 s on | 6.4 | 6.4 | 94 and 49 |

**Open.** In the last row, execution threads take 4.2 s instead of 1.5 s: each query runs up to five times, and scans before its first lookup fails. Failing a join before its
scan would also fail queries that have no key to look up, and would stop the probes that end the outage. A repeated attempt could fail before its scan, if it were marked as one.

## A store that becomes slow

When the simulator restarted with 4 s of latency under the full dashboard load, 485 lookup queries failed although it answered every request. A retry with less than 4 s left
timed out and closed the shared connection. That failed all other requests, whose retries had less time still. The connection now closes only if it has been silent for most of a
full timeout. Two runs then had no `LOOKUP_FAILED`. They had more free CPU than the first, so `LookupSimulatorTest` is the evidence for the cause.

With warm caches, a lone D3 takes one round trip (4.1 s), and at 20 a second p50 is 7.2 s and p99 8.2 s.

**Open.** After that restart, with 2M profiles, D3 and D4 take 15 to 24 s at p50 for 30 s, and about 230 of them are refused. The restart is a gap, and until the next barrier,
about 8 s later, queries share no rows. One worker sent 1.85M keys where its first warm-up needed 0.44M, and 256 requests in flight carry only 64,000 keys a second at that
latency. The requests of those queries could be merged while they are queued.

## The thresholds at `a0f03ee6`

A worker starts with `lookup.max_in_flight_requests` and `lookup.max_in_flight_bytes`, and lowers both for batch queries while the
store throttles, or while even its fastest responses take twice their usual time plus 10 ms. Interactive queries have a reserved
quarter and go first, until a join has requested 16,384 keys on that worker. It then gets seven of eight turns beside batch
queries. A join of a repeated statement starts with the mean count of its earlier runs. Throttled requests are repeated one at a
time, interactive ones first, and fail only if the store gives that worker no row for `lookup.timeout`.

A query that has waited 100 ms for the store gives up its slot among the [running queries](../docs/workloads.md), so queries
without lookups do not queue behind it. A worker that waits for the store gets no backup attempt, unless at most half of the
query's workers wait, and for over 1 s plus four times the time of the others.

After 64 failures without an answer, a worker's requests share one retry every 50 ms. Once any store has left a worker's requests
unanswered for 1.5 times `lookup.timeout`, further lookups fail within a second, so that queued queries do not wait for a timeout
each. Two lookups a second still go to the store, and its first answer ends that state. In a Redis Cluster, that state is separate
for each set of primaries that a request needs. A quarter of `lookup.max_in_flight_requests` is reserved for requests that avoid
the primaries of those in flight, so a silent primary does not block them. A limit of 1 allows one such request in addition. Such
a query waits on its coordinator, and tries again when another query's lookups succeed, when it is `lookup.timeout` old, or as the
one query a second that probes the store.
