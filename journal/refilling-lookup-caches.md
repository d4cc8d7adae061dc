# Refilling lookup caches after a start

## Problem

On [300 one-core workers](time-on-300-machines.md), the first `steady` after a load needed 15 minutes to reach its warm times, and 267 of the first 299 D3 failed. The counters of its first 240 s:

| counter | value |
| --- | --- |
| Keys copied to a worker, of about 23M | 8.6M |
| Keys that the store served | 730M |
| Keys that the 64 owners served | 14M, or 900 a second each |
| Idle time of the median owner; of the other workers | 0%; 27% |

All 19 of the slowest workers were owners, so the hosts were not the cause. At that rate of keys, only small requests and pings can have saturated them.
Why the store served 730M keys is not known. Caches that lost their barriers on the saturated owners would explain it.

**The limit.** A key and its three codes take 55 bits, so 23M keys are 160 MB. With three children, an inner worker of the tree receives them once and sends them three times. At the
[8 ns a byte](broadcast-distribution.md) that the network costs such a core, that is 5 s. One cache miss to insert a key and one for each child add about 1.5 s.

## Changes

| cause | change |
| --- | --- |
| Each row was decoded to strings, which the receiver interned again | A response has keys and words of codes, and the part of each dictionary that the receiver lacks |
| A parent stalled for a follower that lagged by 3M keys, up to the root | A follower that leaves the log scans again, which now takes seconds |
| Batch queries paused for up to 10 s at a time while a copy was behind | They keep asking the owners, in requests of at least half of their window |
| Only the keys of direct reads went up the tree. The root read them again, 16,384 at a time, and polled all owners | Rows go up. A parent takes whatever its children have read, on the child's connection |
| A restarted worker began to copy after 32,768 misses | A coordinator names three peers when it joins, and it scans one during its warm-up |
| A restarted parent sent all its keys to followers that had them | A follower that is ahead does not follow the log yet |
| A new parent meant a scan for 0.1% of the keys | The threshold is 3%, where misses cost about as much |
| Each poll, four a second, caused a barrier at the parent | A tree without a backlog polls once a second |

A2 reads each customer once, on the worker of its bucket. Since rows go up, **one A2 gives every cache all keys**, as soon as any join starts the copy.
Before, the rare keys had to be found by chance, each through its owner.

Freshness is unchanged, and is the same in both directions. The sender reads each entry from its cache, behind a barrier that covers the receiver's checkpoint. The receiver drops the keys that have changed
since then, and asks for them again.

A worker of cluster version 10 gets and sends rows as before. It passes no rows up, so during an upgrade new keys spread less.

## Options

| option | decision |
| --- | --- |
| Send the pages as they are | No. They are 40% empty, the network is the limit, and a page would overwrite the receiver's pending entries |
| Keep entries in the log, and share a response among the children | No. By estimate it saves a third of an inner worker's CPU, and needs a second argument for freshness |
| Let each worker keep only the keys of its hash bucket | No. A3 and the exports need any key anywhere, so each of their rows would cross the network. Joins with `local keys` already start no copy |
| Save the keys on disk | No. It would not help a new cluster, and a restarted worker has peers |
| Scan in the order of the buckets | Tried: 58 to 64 ns a key at the sender against 52 to 78, and no less at the receiver |
| A scalar search of a bucket | Tried: 62 to 73 ns against 45 to 58 |

## Measurements

All are from four cores of a host whose load average was 25 to 220, so compare CPU times and counts.

One scan of 19.9M keys with three string columns, in one warm JVM; three alternating runs. Both formats have the new insertion:

| format | sender, ns a key | receiver, ns a key | seconds |
| --- | --- | --- | --- |
| Rows | 83 to 120 | 121 to 168 | 2.8 to 3.8 |
| Codes | 63 to 78 | 58 to 93 | 2.2 to 2.7 |

By calculation, an inner worker then needs 6 s of CPU for 23M keys, beside the network's 5 s. That is under twice the limit, once the code is compiled.

Ten worker processes without a warm-up, and a join of 60M sales with 10.4M distinct keys; one run each. The candidate has the first three changes:

| build | first join | CPU of the copy and change threads | store keys |
| --- | --- | --- | --- |
| `922f5f97` | 64 s | 50 s in the first 93 s | 11.7M |
| `bc343706` | 49 s | 31 s in the first 55 s | 10.5M |

C2 took twice the CPU of the copy in that run. A restarted worker copied 9.6M keys within 15 s of its join, for 1.8 s of CPU, beside its warm-up.

`benchmarks/cold-lookups.py` with 48 workers in two processes, 30M sales with 2.8M distinct keys and 1,000 changes a second; one run each, with right answers:

| build | first join | dashboards that timed out | store keys for each distinct or changed key | barriers |
| --- | --- | --- | --- | --- |
| `922f5f97` | 118 s | 11 | 1.17 | 29,000 |
| `b83f0973` | 51 s | 0 | 1.11 | 12,100 |

The second build has other changes too, such as pushed barriers.

## On 80 machines

One cold start of `115774d6`, on one-core workers without images. D3 had a p50 of 261 ms and a p99 of 2.2 s, and the store served 73M keys. **The target of 30 s is missed:** A3 waited for lookups until second 114.

| worker | CPU of the copy and change threads | its core until second 100 |
| --- | --- | --- |
| A leaf | 4 to 5 s | Partly idle |
| An inner worker | 13 to 19 s | Never idle on the busiest. C2 took 18 to 20 s, and tasks 22 to 25 s |

So a key cost about 170 ns for each side, nearly three times the warm figure above, and the copy had a fifth of the cores that bound it. Two changes followed, **and neither was measured on separate machines:**

- The copy no longer pauses for interactive tasks. On a worker with a backlog of them, that left it an eighth of the time, which matches the 3 to 4 MB/s that the busiest ones sent.
- A worker has two children instead of three, which by calculation takes a quarter from its work.

On one host they show no gain, and perhaps a cost. Two clusters of 24 workers, with and without them, shared four cores at the same time, twice. The first join took 87 and 31 s with them, and 85 and 34 s without.
With them, the first run refused 14 dashboards and one timed out, and a run of 48 workers at a load average of 180 refused 27; without them none did. Those workers have no cores of their own and no thread
priorities, which on a one-core machine put interactive tasks before the copy.

D2 and D4 waited for `product_name` until second 55. Its build ended at second 26, and it then took 25 s to pass the tree on saturated cores. The bytes that workers sent and wrote suggest that no other section
travelled meanwhile, so no priority among sections was built.

## What remains

- A worker keeps 1M keys for its parent. With ten workers, A2 read 1.04M on each, and about a tenth of all keys had to be missed once more.
- A dashboard that needs a hundred rows of a new image waits for all of it.
- A parent that is slow but answers within 10 s slows its subtree.
- The warm-up has one worker, so it does not compile the copy.
- The rows of a cancelled query are cached only as far as it has consumed them.
