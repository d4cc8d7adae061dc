# Soaks

## The second soak

Seed 30 ran again on commit `396733e`: on 4 cores for the first 4 minutes, then on 16. [Its figures](first-release-audit.md#soak) are listed apart.

| resource | returns to its starting level? |
| --- | --- |
| Query memory, tasks, spool | Yes |
| Heap, direct memory, descriptors, disk, a worker's threads | To that of a warm process, within 8 MB |
| A coordinator's threads | No. All 256 carriers of virtual threads had started in the first minute, and they stayed |
| Resident memory | No: 900 MB on the coordinator, against 540 MB in the first soak, and 504 against 446 MB on a worker |

The coordinator's JVM had committed 642 MB of heap and 80 MB of code, so most of its resident memory is probably heap that G1 has
touched and kept. That was not verified, and neither a periodic collection nor a smaller initial heap was tried.

The run failed its check, with 37 `RECOVERY` violations. The store was down for 17.6 s, served for 0.6 s, and was then paused for
7.5 s. All 104 `LOOKUP_FAILED` errors of the run fall in that time. The checker permits an error until 5 s after a fault and from
10 s into one, so it refused the last 37. Whether their workers could have reached the store in those 0.6 s is unknown. Neither
the checker nor the engine was changed, and the run was not repeated.

## The 37 violations were the checker's

That history was not kept, so the sequence was replayed: 6 workers, 10 lookup queries a second, the store killed for about 18 s, serving for
a short time, then paused for 7.5 s. The table counts the errors that the old checker would have refused.

| uptime of the store | `4a2007b`, with the soak's lookup code | `5ae3567` |
| --- | --- | --- |
| 0 s | 25 | 21 |
| 0.1 s | 27 | |
| 0.2 s; 0.3 s | 0; 0 | 0 at 0.3 s |
| 0.6 s, three times | 0 | 0 |

The errors appear exactly when no query is answered during the uptime. A worker's timeout restarts at any response, and it retries every 250 to
500 ms, so an uptime of 0.6 s can leave a cold store only 0.1 s to answer. That was too little above. The replay did not hit this case at 0.6 s, so
the cause is inferred. For a worker without an answer, the outage lasted 25.7 s, and failing is what it must do. The checker gave nodes 5 s to reconnect
after a fault, but only 0.6 s if another fault followed.

It now joins faults of the store that are less than 1 s apart, which is twice the longest retry interval. The 30 s limit on a wait spans the joined
outage too, which is stricter than before. A shorter retry interval would only narrow the window, and multiply the load on a store that is starting.

## The third soak

Seed 30 ran with the same script on `0c42aab`, on 16 shared cores, now with the audit's own table changes: 126,727 queries, 14,878 changes,
117 faults and no violation. The same pause followed an uptime of 0.64 s. No query failed with `LOOKUP_FAILED`, so the pass does not depend on
the new rule. Each cell is at the start / after a one-minute run / after the soak.

| resource | coordinator | worker |
| --- | --- | --- |
| Heap after a full collection, MB | 26 / 47 / 50 | 27 / 53 / 85 |
| The JVM's direct memory, MB | 16 / 28 / 24 | 24 / 28 / 32 |
| Caches, MB; the limit is 1,536 | | 0 / 24 / 718 |
| Resident memory without files, MB; `node.memory` is 3,072 | 520 / 686 / 978 | 330 / 426 / 1,297 |
| Threads | 49 / 62 / 63 | 42 / 46 / 42 |
| File descriptors | 174 / 180 / 179 | 159 / 167 / 165 |
| Disk, KB | 448 / 460 / 468 | 18,136 / 23,404 / 24,460 |

Threads, descriptors and disk level off. A worker's memory had not: with 24 MB on disk, its column cache held 52,725 entries, so those of deleted
files evidently stay until they are evicted. Three samples do not show whether the coordinator's memory levels off.

## On four cores

Seed 1 ran on `4458f3c`, on four cores of a busy machine: 106,911 queries, 4,764 changes and 118 faults. No row was wrong and no change was lost, but it
failed. 23 [lookups failed after the store's recovery](bugs/lookups-failed-after-recovery.md), and five changes took 15 to 22 s. The cold first minute had
39 more violations: 33 of time limits, and six [failed queries](bugs/suspected-builder-failed-queries.md). It was not repeated after those two fixes.

The five changes were on a recently restarted coordinator during outages of the store. Their probable cause is that a commit waits for image builds,
which [needed the memory that blocked queries hold](bugs/blocked-queries-delayed-changes.md).

The coordinator's resident memory was 222, 529 and 986 MB at the three samples, with a live heap of 21, 52 and 60 MB. A worker's was 141, 353 and 749 MB.
The histograms show only bounded caches growing, but three samples do not show that resident memory levels off.

## On eight cores

Seed 1 ran unchanged on `baeade3`, on eight cores of a busy machine: 122,081 queries, 12,671 changes, 165 faults and no violation. The slowest change took 14.0 s.

Resident memory was sampled every two minutes. The coordinator's reached about 1.5 GB after 14 minutes, and then moved between 1.3 and 1.8 GB; it was
966 MB after the last full collection, with a live heap of 51 MB, as after the first minute. A worker's grew with its cache, ever more slowly, and stayed between 1.3 and 1.4 GB
for the last 14 minutes. `node.memory` was 3 GB.

On `e9e878d`, the same run had 122,891 queries, 172 faults and no violation. The coordinator's resident memory stayed at 1.9 GB for the last ten minutes, and was 1.0 GB after
the last full collection, with a live heap of 57 MB. The workers' was still growing slowly, to 1.0 and 1.2 GB, so this run shows no plateau for them.
