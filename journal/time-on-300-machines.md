# Where the time went on 300 machines

This is `922f5f97`, before any of the changes that it led to. The [method and the question](time-breakdown.md) were written first. Every figure is from one run.

There were 300 workers of one core and 4 GB in ten racks, four coordinators of eight cores, and two stores. Seven days of 2,400M sales had three replicas and five views, 1,000 profiles changed each second, and every rate was 1/16 of the real one.
The machines were virtual and shared their hosts, their processors differ, and their traffic passes through a tunnel on their own cores. They were held for 62 minutes, or 363 core-hours, and none was lost.

**What the size distorts.** D1 to D4 read all of their real days. A1 has 7 of its 90 days and A2 7 of its 30, so each is submitted 12.9 and 4.3 times at once: the right work, but more starts, shuffles and merges, in bursts. A3 reads 7 of 8 days.
A packet costs a worker about 0.1 ms in the tunnel, which a network card would not.

## Summary

The runs are in their order. A minute counts from the first query with a lookup.

| run | minutes | dashboards p50 / p99, ms | dashboards refused or failed | analysts' first page p50 / p99, s | workers' messages for each query |
| --- | --- | --- | --- | --- | --- |
| `steady`, cold | 0 to 4 | 602 / failed | 313 of 1,200 | 60 / failed | 40,400 |
| `steady` | 6.5 to 9 | 144 / 11,857 | 0 | 6.8 / 28 | 30,700 |
| Dashboards alone, 20 a second | 10 to 11 | 107 / 351 | 0 | | 1,600 |
| `steady`, with a rack cut off for 25 s | 13 to 15 | 120 / 1,038 | 0 | 1.8 / 11 | 17,400 |
| Dashboards alone, 200 a second | 15.5 to 16.5 | 3,671 / refused | 1,593 of 8,000 | | 730 |
| **`steady`, warm** | 18 to 20 | **81 / 322** | 0 | 0.68 / 3.0 | 9,500 |
| Four times the rates | 21 to 22 | 93 / 307 | 0 | 28 / refused | 3,400 |
| `steady` beside a day's load | 23.5 to 25.5 | 102 / 1,571 | 0 | 1.7 / 15 | 25,300 |
| `steady`, with a rack restarted every 12 s | 27 to 30 | 21,197 / failed | 376 of 800 | failed | 12,800 |

In the order of their cost:

1. **The cluster needs a quarter of an hour to become warm.** For 220 s, 89% of D3 failed, 102 queries with `LOOKUP_FAILED` from a healthy store. Until the lookup caches are full, every worker asks all 299 others for keys.
   On about 30 workers those packets took the whole core: 45% kernel, 30% withheld by the host, and 13,000 context switches a second. A task of 10 ms took 1 to 8 s there, while the median worker was 55% idle.
2. **Warm queries wait for their last worker.** Half of D3's workers end at 48 ms, 90% at 77 and the last at 161, and it is another one each time. Hedges came at 0.5 to 2 s, and repeated 65 to 280 workers.
3. **D2's 16 workers bound the rate** at 160 dashboards a second. The busiest was 7% idle and the median one 62%. Every D3 then waits for them and holds its permit, so D1 and D4 are refused too.
4. **Admission bounds the analysts.** At four times the rates, A1 waited 29 s before its launch and 43% were refused, while the median worker was 41% idle.
5. **A load beside the mix [ended 12 workers](bugs/load-beside-queries-ended-workers.md).** They were still down in the last run. That run also did not wait for each rack's health, as an operator should: a worker was away for 20 s,
   so three racks were down at once. It shows that, and not the cost of a proper rolling restart.
6. **The change feed** costs each coordinator 7 MB/s at any rate of queries, and was 14% of one profiled worker's CPU time.

The cut-off rack raised the p99 of 10 s to 1.2 s, and the longest release after `SPOOLED` to 10.2 s.

**Wrong guesses.** The barrier and the one small store request were expected to set D3's time. They are 12% and 7% of it until 90% of the workers have finished. The task layout, in `preparing`, is 2%.
The run of minutes 6.5 to 9 was first taken for the steady state, and the coordinators' 7 MB/s for start messages, until other rates gave the same bytes.

**The limits below are generous at p99.** The idle echo's p99, 200 ms through all workers, was measured right after the views' creation, and includes the tunnel's delay for a peer that was silent. Beside 20 dashboards a second it was 110 ms.
With that, the limit of D3's p99 is 128 ms, and the warm run is at 2.6 times it. The typical requests are at 2.7 to 5.6 times their limits.

The oracle checked 6 of the warm run's 77 sampled answers in 25 minutes, and they were right. The other runs' answers were not checked.

## The warm `steady`

135 s, with the summaries of 297 of 300 workers.

Totals in ms from the scheduled arrival, to a dashboard's last row or an analyst's first page:

| query | request | count | refused or failed | timelines | p50 or p99 | limit | ratio | client + echo + CPU + store | workers | echo under load |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| D1 | typical | 181 | 0 | 37 | 25 | 9.2 | 2.7 | 2.5 + 5.2 + 1.5 + 0.0 | 5 | 4.6 |
| D1 | slowest 1% | 181 | 0 | 2 | 77 | 61 | 1.3 | 2.5 + 57 + 1.3 + 0.0 | 3 | 7.3 |
| D2 | typical | 161 | 0 | 33 | 84 | 15 | 5.6 | 2.5 + 5.2 + 7.4 + 0.0 | 16 | 4.6 |
| D2 | slowest 1% | 161 | 0 | 2 | 199 | 79 | 2.5 | 2.5 + 67 + 9.9 + 0.0 | 16 | 68 |
| D3 | typical | 182 | 0 | 38 | 169 | 44 | 3.8 | 2.5 + 26 + 8.0 + 7.7 | 300 | 29 |
| D3 | slowest 1% | 182 | 0 | 2 | 338 | 218 | 1.6 | 2.5 + 200 + 8.3 + 7.7 | 300 | 573 |
| D4 | typical | 156 | 0 | 32 | 79 | 28 | 2.8 | 2.5 + 2.8 + 15 + 7.7 | 1 | 2.3 |
| D4 | slowest 1% | 156 | 0 | 2 | 220 | 102 | 2.2 | 2.5 + 57 + 35 + 7.7 | 2 | 7.3 |
| A1 | typical | 361 | 0 | 73 | 683 | 44 | 15.5 | 2.5 + 26 + 15 + 0.0 | 300 | 29 |
| A1 | slowest 1% | 361 | 0 | 4 | 3,030 | 216 | 14.1 | 2.5 + 200 + 13 + 0.0 | 300 | 573 |
| A2 | typical | 80 | 0 | 17 | 748 | 112 | 6.7 | 2.5 + 26 + 75 + 7.7 | 300 | 29 |
| A2 | slowest 1% | 80 | 0 | 1 | 1,438 | 286 | 5.0 | 2.5 + 200 + 76 + 7.7 | 300 | 573 |
| A3 | typical | 34 | 0 | 8 | 329 | 61 | 5.4 | 2.5 + 26 + 24 + 7.7 | 300 | 29 |
| A3 | slowest 1% | 34 | 0 | 1 | 645 | 221 | 2.9 | 2.5 + 200 + 11 + 7.7 | 300 | 573 |

When each phase ended, in mean ms from the arrival; on workers, for half / 90% / the last of them:

| query | request | planning began | planned | launched | start arrived | scans ended | all tasks ended | root ended | answered |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| D1 | typical | 2.9 | 3.3 | 3.9 | 7.7 / 9.5 / 9.5 | 10 / 14 / 14 | 10 / 14 / 14 | 23 | 25 |
| D1 | slowest 1% | 8.6 | 11 | 12 | 19 / 19 / 19 | 27 / 50 / 50 | 27 / 50 / 50 | 69 | 84 |
| D2 | typical | 3.0 | 5.5 | 6.2 | 10 / 13 / 14 | 43 / 62 / 70 | 48 / 65 / 75 | 82 | 84 |
| D2 | slowest 1% | 2.7 | 4.4 | 5.1 | 7.8 / 10 / 10 | 78 / 112 / 130 | 80 / 122 / 138 | 197 | 199 |
| D3 | typical | 3.1 | 7.8 | 8.9 | 15 / 19 / 41 | 46 / 68 / 145 | 48 / 77 / 161 | 162 | 165 |
| D3 | slowest 1% | 3.1 | 7.1 | 7.9 | 13 / 15 / 24 | 42 / 64 / 168 | 44 / 72 / 335 | 337 | 338 |
| D4 | typical | 2.9 | 4.9 | 6.0 | 9.6 / 10 / 10 | 51 / 66 / 66 | 70 / 73 / 73 | 76 | 79 |
| D4 | slowest 1% | 2.7 | 3.8 | 4.4 | 8.1 / 8.7 / 8.7 | 8.1 / 297 / 297 | 294 / 304 / 304 | 296 | 297 |
| A1 | typical | 3.6 | 7.4 | 35 | 45 / 52 / 79 | 202 / 310 / 631 | 215 / 365 / 687 | 689 | 687 |
| A1 | slowest 1% | 4.2 | 7.9 | 8.8 | 19 / 28 / 65 | 186 / 277 / 2,439 | 195 / 512 / 3,064 | 3,066 | 3,051 |
| A2 | typical | 4.2 | 4.8 | 8.3 | 15 / 20 / 55 | 210 / 300 / 617 | 259 / 755 / 761 | 754 | 756 |
| A2 | slowest 1% | 1.9 | 2.3 | 4.6 | 12 / 16 / 40 | 188 / 273 / 578 | 234 / 1,438 / 1,440 | 1,436 | 1,438 |
| A3 | typical | 2.2 | 5.4 | 79 | 84 / 86 / 96 | 139 / 170 / 275 | 143 / 208 / 545 | 549 | 336 |
| A3 | slowest 1% | 1.6 | 4.8 | 110 | 115 / 118 / 151 | 133 / 163 / 624 | 135 / 169 / 670 | 673 | 645 |

The first 90% of a query's workers, in % of the time until they had finished:

| query | request | before the launch | sending the start | computing | preparing | JVM pause | sending rows | disk | wait: core | wait: queue | wait: barrier | wait: store | wait: image | wait: children | wait: memory | wait: other | finished |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| D1 | typical | 27 | 29 | 4 | 5 | 0 | 0 | 0 | 8 | 4 | 0 | 0 | 0 | 0 | 0 | 0 | 23 |
| D1 | slowest 1% | 23 | 14 | 1 | 6 | 0 | 0 | 0 | 15 | 5 | 0 | 0 | 0 | 0 | 0 | 0 | 36 |
| D2 | typical | 10 | 7 | 9 | 1 | 1 | 0 | 0 | 14 | 28 | 0 | 0 | 0 | 0 | 0 | 0 | 29 |
| D2 | slowest 1% | 4 | 3 | 7 | 1 | 0 | 0 | 0 | 17 | 34 | 0 | 0 | 0 | 0 | 0 | 0 | 34 |
| D3 | typical | 12 | 9 | 7 | 2 | 0 | 0 | 0 | 7 | 7 | 12 | 7 | 0 | 1 | 0 | 0 | 37 |
| D3 | slowest 1% | 11 | 7 | 7 | 2 | 0 | 0 | 0 | 7 | 6 | 16 | 2 | 0 | 1 | 0 | 0 | 39 |
| D4 | typical | 8 | 5 | 20 | 2 | 0 | 0 | 0 | 25 | 15 | 3 | 2 | 6 | 10 | 0 | 0 | 2 |
| D4 | slowest 1% | 1 | 1 | 15 | 1 | 0 | 0 | 0 | 23 | 5 | 0 | 1 | 4 | 47 | 0 | 0 | 2 |
| A1 | typical | 10 | 3 | 4 | 1 | 0 | 0 | 0 | 12 | 27 | 0 | 0 | 0 | 1 | 0 | 0 | 42 |
| A1 | slowest 1% | 2 | 2 | 2 | 0 | 0 | 0 | 0 | 7 | 21 | 0 | 0 | 0 | 1 | 0 | 0 | 64 |
| A2 | typical | 1 | 1 | 7 | 0 | 0 | 0 | 0 | 8 | 17 | 0 | 0 | 0 | 0 | 0 | 0 | 64 |
| A2 | slowest 1% | 0 | 1 | 3 | 0 | 0 | 1 | 0 | 4 | 9 | 0 | 0 | 0 | 0 | 0 | 0 | 82 |
| A3 | typical | 38 | 2 | 2 | 1 | 0 | 1 | 0 | 2 | 0 | 0 | 18 | 0 | 0 | 0 | 0 | 34 |
| A3 | slowest 1% | 65 | 3 | 4 | 1 | 0 | 0 | 0 | 4 | 0 | 0 | 3 | 0 | 1 | 0 | 0 | 18 |

Why the last worker was last, and means from `system.queries`:

| query | request | reasons | most often last | attempts | retries | queued, ms | CPU, ms | disk, ms | lookup, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| D1 | typical | slower machine: core taken 51%; waiting: start in transit 32%; waiting: queue 11% | worker-121 41%; worker-230 19% | 1.1 | 0.0 | 0.3 | 3.7 | 0.0 | 0.0 |
| D1 | slowest 1% | slower machine: core taken 50%; waiting: start in transit 50% | worker-230 50%; worker-102 50% | 1.5 | 0.0 | 0.2 | 3.3 | 0.0 | 0.0 |
| D2 | typical | waiting: queue 58%; slower machine: core taken 36%; waiting: preparation 3% | worker-178 24%; worker-297 21% | 1.0 | 0.0 | 0.2 | 132.4 | 0.0 | 0.0 |
| D2 | slowest 1% | slower machine: core taken 100% | worker-178 100% | 1.0 | 0.0 | 0.2 | 193.1 | 0.0 | 0.0 |
| D3 | typical | slower machine: core taken 55%; waiting: barrier 16%; waiting: start in transit 13% | worker-189 11%; worker-185 11% | 1.3 | 0.0 | 0.2 | 2,329.6 | 151.0 | 4,629.1 |
| D3 | slowest 1% | slower machine: core taken 100% | worker-281 100% | 1.5 | 0.0 | 0.2 | 2,414.8 | 190.4 | 4,208.4 |
| D4 | typical | slower machine: core taken 59%; more work 19%; waiting: image 9% | worker-19 6%; worker-138 6% | 1.0 | 0.0 | 0.3 | 29.7 | 46.1 | 4.0 |
| D4 | slowest 1% | slower machine: core taken 100% | worker-126 50%; worker-40 50% | 1.5 | 0.0 | 0.8 | 234.3 | 191.2 | 4.1 |
| A1 | typical | slower machine: core taken 97%; waiting: start in transit 1%; waiting: queue 1% | worker-192 8%; worker-68 7% | 1.0 | 0.0 | 27.6 | 6,138.1 | 0.0 | 0.0 |
| A1 | slowest 1% | slower machine: core taken 100% | worker-256 100% | 1.0 | 0.0 | 0.7 | 5,340.2 | 0.0 | 0.0 |
| A2 | typical | waiting: sending 82%; slower machine: core taken 18% | worker-230 12%; worker-6 6% | 1.0 | 0.0 | 0.3 | 20,020.7 | 0.0 | 623.8 |
| A2 | slowest 1% | waiting: sending 100% | worker-216 100% | 1.0 | 0.0 | 0.2 | 19,705.8 | 0.0 | 80.9 |
| A3 | typical | waiting: sending 62%; slower machine: core taken 25%; waiting: store 12% | worker-41 12%; worker-125 12% | 2.0 | 0.0 | 0.3 | 28,145.1 | 2,033.5 | 40,443.6 |
| A3 | slowest 1% | slower machine: core taken 100% | worker-68 100% | 2.0 | 0.0 | 0.3 | 32,427.6 | 13,268.5 | 19,000.9 |

Machines, in % of their cores:

| machine | node's process, % | all programs, % | kernel, % | withheld, % | idle for disk, % | idle, % | switches/s | sent, MB/s | read, MB/s | written, MB/s | time of a fixed loop |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| median: worker-52 | 16 | 16 | 12 | 1 | 0 | 74 | 3,152 | 1.9 | 0.3 | 0.0 | 1.03 |
| 90%: worker-154 | 18 | 18 | 15 | 1 | 0 | 67 | 4,573 | 4.6 | 0.3 | 0.0 | 0.99 |
| busiest: worker-189 | 18 | 17 | 14 | 23 | 0 | 46 | 3,166 | 1.1 | 0.6 | 0.0 | 1.11 |
| busiest process: worker-26 | 23 | 23 | 17 | 8 | 0 | 53 | 3,777 | 4.3 | 0.2 | 0.0 | 1.06 |
| most withheld: worker-189 | 18 | 17 | 14 | 23 | 0 | 46 | 3,166 | 1.1 | 0.6 | 0.0 | 1.11 |
| client-0 | 0 | 4 | 12 | 3 | 0 | 83 | 33,502 | 70.8 | 0.0 | 0.0 | 1.00 |
| coordinator-0 | 8 | 6 | 13 | 4 | 0 | 77 | 42,439 | 22.2 | 0.0 | 0.1 | 0.98 |
| coordinator-1 | 6 | 5 | 12 | 1 | 0 | 83 | 41,084 | 15.0 | 0.0 | 0.1 | 0.95 |
| coordinator-2 | 7 | 5 | 13 | 0 | 0 | 82 | 42,511 | 24.6 | 0.0 | 0.1 | 1.01 |
| coordinator-3 | 8 | 6 | 14 | 2 | 0 | 78 | 41,254 | 40.4 | 0.0 | 0.1 | 1.03 |
| lookup-0 | 8 | 4 | 17 | 30 | 0 | 49 | 16,192 | 0.6 | 0.0 | 0.0 | 1.04 |
| lookup-1 | 6 | 5 | 12 | 3 | 0 | 80 | 22,281 | 0.6 | 0.0 | 0.0 | 1.00 |

The workers' CPU time by thread pool: execution 63%, zaffre-rpc 13%, zaffre-lookup-c 8%, C2 CompilerThre 4%, blocking 3%, Native Heap Tri 2%. Workers with a fault: 2 stalled. Clocks are aligned within 1.7 ms. The probe took 0.7% of a core.

## While the caches filled

Minutes 6.5 to 9, for the queries on all workers:

| query | request | count | refused or failed | timelines | p50 or p99 | limit | ratio | client + echo + CPU + store | workers | echo under load |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| D3 | typical | 177 | 0 | 37 | 1,860 | 47 | 39.2 | 2.5 + 26 + 11 + 7.7 | 287 | 64 |
| D3 | slowest 1% | 177 | 0 | 2 | 15,845 | 228 | 69.5 | 2.5 + 200 + 18 + 7.7 | 282 | 343 |
| A1 | typical | 463 | 0 | 93 | 6,838 | 44 | 154.0 | 2.5 + 26 + 16 + 0.0 | 288 | 64 |
| A1 | slowest 1% | 463 | 0 | 5 | 27,698 | 217 | 127.8 | 2.5 + 200 + 15 + 0.0 | 282 | 343 |
| A3 | typical | 29 | 0 | 7 | 12,413 | 64 | 193.8 | 2.5 + 26 + 28 + 7.7 | 300 | 64 |
| A3 | slowest 1% | 29 | 0 | 1 | 39,755 | 272 | 145.9 | 2.5 + 200 + 63 + 7.7 | 300 | 343 |

| query | request | planning began | planned | launched | start arrived | scans ended | all tasks ended | root ended | answered |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| D3 | typical | 3.2 | 10.0 | 11 | 18 / 74 / 322 | 78 / 363 / 1,964 | 84 / 591 / 1,987 | 1,890 | 1,892 |
| D3 | slowest 1% | 2.4 | 8.5 | 9.3 | 16 / 48 / 249 | 80 / 747 / 15,833 | 85 / 4,945 / 15,896 | 15,898 | 15,901 |
| A1 | typical | 3.9 | 8.8 | 9.9 | 21 / 60 / 327 | 246 / 853 / 6,877 | 261 / 1,199 / 6,900 | 6,792 | 6,795 |
| A1 | slowest 1% | 3.2 | 6.9 | 7.9 | 20 / 130 / 479 | 251 / 2,480 / 28,302 | 264 / 7,667 / 28,370 | 28,373 | 28,375 |
| A3 | typical | 3.5 | 7.4 | 3,049 | 3,055 / 3,079 / 3,337 | 5,934 / 9,176 / 12,103 | 6,317 / 10,030 / 12,845 | 12,821 | 12,246 |
| A3 | slowest 1% | 1.8 | 5.8 | 4,252 | 4,257 / 4,260 / 4,396 | 10,336 / 10,595 / 39,689 | 10,362 / 11,322 / 39,912 | 39,917 | 39,755 |

| query | request | before the launch | sending the start | computing | preparing | JVM pause | sending rows | disk | wait: core | wait: queue | wait: barrier | wait: store | wait: image | wait: children | wait: memory | wait: other | finished |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| D3 | typical | 2 | 3 | 1 | 0 | 0 | 0 | 0 | 7 | 3 | 0 | 2 | 0 | 3 | 0 | 0 | 78 |
| D3 | slowest 1% | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 3 | 1 | 0 | 0 | 0 | 1 | 0 | 0 | 94 |
| A1 | typical | 1 | 2 | 1 | 0 | 0 | 0 | 0 | 11 | 10 | 0 | 0 | 0 | 2 | 0 | 0 | 73 |
| A1 | slowest 1% | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 4 | 2 | 0 | 0 | 0 | 2 | 0 | 0 | 91 |
| A3 | typical | 30 | 0 | 0 | 0 | 0 | 0 | 0 | 1 | 0 | 0 | 31 | 0 | 1 | 0 | 0 | 36 |
| A3 | slowest 1% | 38 | 0 | 0 | 0 | 0 | 0 | 0 | 1 | 0 | 0 | 38 | 0 | 0 | 0 | 0 | 22 |

| query | request | reasons | most often last | attempts | retries | queued, ms | CPU, ms | disk, ms | lookup, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| D3 | typical | slower machine: core taken 73%; waiting: disk 19%; waiting: other 5% | worker-76 11%; worker-10 8% | 1.9 | 0.0 | 0.6 | 6,599.6 | 3,130.6 | 6,232.0 |
| D3 | slowest 1% | slower machine: core taken 100% | worker-2 100% | 4.0 | 0.0 | 0.3 | 11,282.8 | 4,371.0 | 1,307.8 |
| A1 | typical | slower machine: core taken 69%; waiting: image 31% | worker-22 17%; worker-76 10% | 1.9 | 0.0 | 0.5 | 8,807.3 | 3.1 | 0.0 |
| A1 | slowest 1% | slower machine: core taken 100% | worker-2 100% | 1.2 | 0.0 | 0.3 | 8,695.1 | 0.3 | 0.0 |
| A3 | typical | waiting: store 43%; slower machine: core taken 29%; waiting: sending 14% | worker-19 14%; worker-76 14% | 2.0 | 0.0 | 0.3 | 47,110.9 | 11,292.8 | 4,004,049.6 |
| A3 | slowest 1% | waiting: store 100% | worker-251 100% | 2.0 | 0.0 | 0.3 | 40,059.6 | 7,535.6 | 4,116,631.4 |

## A day's load

154 s, with the summaries of 300 of 300 workers.

The load took 154.3 s. Its limit is 25.1 s, the tasks' CPU time on all workers' cores: a ratio of 6.1.

Phases, in s from the start:

| operators | attempts | workers | first launch | ended: half / 90% / last | CPU of a worker | why the last was last | most often last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| FileRead FinalAggregate | 2700 | 300 | 4.5 | 4.9 / 5.0 / 5.1 | 0.0 | slower machine: core taken 45%; waiting: start in transit 33% | worker-212 0% |
| FileRead FinalAggregate Limit Project | 6 | 300 | 6.5 | 126.1 / 126.1 / 126.1 | 0.1 | slower machine: core taken 67%; waiting: start in transit 33% | worker-187 17% |
| FileRead PartitionColumn Project RandomColumn | 1 | 300 | 7.3 | 7.8 / 8.0 / 8.3 | 0.3 | slower machine: core taken 100% | worker-25 100% |
| FileRead GroupSort Image PartitionColumn Project TableWrite | 1 | 300 | 9.1 | 52.8 / 53.9 / 54.7 | 12.0 | slower machine: core taken 100% | worker-76 100% |
| FinalAggregate Image PartialAggregate Project TableWrite | 2 | 300 | 72.0 | 88.3 / 89.6 / 94.6 | 2.0 | slower machine: core taken 100% | worker-38 100% |
| FinalAggregate PartialAggregate Project Scan TableWrite | 3 | 300 | 72.0 | 119.3 / 120.6 / 122.1 | 7.9 | slower machine: core taken 100% | worker-38 100% |
| FileRead GroupSort PartitionColumn Project TableWrite | 5 | 300 | 92.5 | 138.2 / 138.5 / 139.4 | 2.8 | slower machine: core taken 100% | worker-125 20% |

The workers until 90% had finished, in %:

| computing | preparing | JVM pause | sending rows | disk | wait: core | wait: queue | wait: barrier | wait: store | wait: image | wait: children | wait: memory | wait: other | no task |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 18 | 0 | 0 | 23 | 0 | 20 | 0 | 0 | 0 | 0 | 13 | 0 | 0 | 26 |

Machines, in % of their cores:

| machine | node's process, % | all programs, % | kernel, % | withheld, % | idle for disk, % | idle, % | switches/s | sent, MB/s | read, MB/s | written, MB/s | time of a fixed loop |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| median: worker-59 | 26 | 22 | 24 | 5 | 0 | 51 | 6,465 | 6.5 | 1.4 | 4.9 | 1.00 |
| 90%: worker-253 | 29 | 25 | 25 | 7 | 0 | 43 | 6,672 | 7.1 | 1.4 | 3.7 | 1.09 |
| busiest: worker-38 | 38 | 34 | 30 | 14 | 0 | 23 | 6,228 | 6.9 | 1.6 | 6.2 | 1.11 |
| busiest process: worker-38 | 38 | 34 | 30 | 14 | 0 | 23 | 6,228 | 6.9 | 1.6 | 6.2 | 1.11 |
| most withheld: worker-44 | 30 | 25 | 26 | 22 | 0 | 28 | 5,857 | 6.6 | 1.6 | 4.9 | 1.01 |
| client-0 | 0 | 0 | 0 | 0 | 0 | 100 | 99 | 0.0 | 0.0 | 0.0 | 1.05 |
| coordinator-0 | 4 | 4 | 9 | 1 | 0 | 87 | 29,508 | 1.0 | 0.0 | 0.0 | 0.98 |
| coordinator-1 | 2 | 2 | 6 | 1 | 0 | 94 | 18,830 | 0.3 | 0.0 | 0.0 | 0.98 |
| coordinator-2 | 2 | 2 | 5 | 0 | 0 | 95 | 19,329 | 0.3 | 0.0 | 0.0 | 1.00 |
| coordinator-3 | 2 | 2 | 7 | 15 | 0 | 78 | 16,476 | 0.3 | 0.0 | 0.0 | 1.04 |
| lookup-0 | 1 | 1 | 3 | 2 | 0 | 97 | 5,247 | 0.0 | 0.0 | 0.0 | 0.99 |
| lookup-1 | 1 | 3 | 4 | 1 | 0 | 96 | 5,309 | 0.0 | 0.0 | 0.0 | 0.99 |

The workers' CPU time by thread pool: execution 69%, zaffre-rpc 19%, C2 CompilerThre 2%, storage 2%, Native Heap Tri 1%, ForkJoinPool.co 1%. Workers with a fault: none. Clocks are aligned within 1.5 ms. The probe took 0.7% of a core.

The first pass, which sorts `sales`, ends at 55 s. Its files are then copied to their replicas, before the views begin at 72 s, and the last view's files after 139 s. The tail of each phase is at most 6 s.
So the load mostly waits: for shuffles, for the core that their packets take, and between its phases.
