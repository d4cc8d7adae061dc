# Copying lookup caches between workers

[Lookups on 300 workers](lookups-on-300-machines.md) has since replaced the tree, the barriers and the owner count of this entry, and [refilling](refilling-lookup-caches.md) the
format and the collector.

## Problem

On 30 one-core machines with 240M sales a day and 20M live profiles, D3's median was 2.3 s. After eight minutes, each worker had missed 8M keys and still missed 2 to 4% of its rows,
so every task waited for eight owners. Each owner had served 30M keys, and its core was saturated. With 300 workers, each would serve 750M.

## Options

| option | decision |
| --- | --- |
| More owners | No. It spreads the CPU time, but every task still misses, and waits for more workers |
| Send the pages of the packed table as they are | No. Dictionary codes and bit widths differ between workers, and a page would need a freshness argument of its own |
| **The sender chooses keys, and answers as if it had been asked for them** | Kept. The barrier, the expiry times and the check for overtaken rows are those of any request to an owner |
| Push newly read rows along the change stream | No. A cold fill is 1,000 times that stream's rate, and barriers would wait behind it |
| Repeat the scan from time to time | No. One missing key would cost 160 MB |
| **A log of the last million new keys, which followers poll** | Kept. A follower that falls behind it scans again |
| Answer an owner's hit behind the query's own barrier | Designed, not built. It saves a round trip only for caches that cannot hold the table |

- One worker collects the keys from the owners, and the others form a tree with levels of 1, 4, 16 and so on. It starts at the other end of the ranking than the owners and relays.
- A scan reads one slot of all buckets of a page at a time. In bucket order, a copy would fill some buckets of a page that has not split yet, and evict from them.
- A worker serves no follower while it scans, because its log would overflow.
- A page covers a power of two of the key space. 20M keys therefore need 128 pages, or 256 MB, although they would fit 160 MB. A worker with 4 GiB had 104, so its share of the caches
  rose from 12% to 17%, at the expense of columns. Moving single directory entries between pages would avoid that, and is untried.

## Measurements

Three one-core workers on four shared cores, 40M sales with 8.3M distinct customers, live profiles, one run. After one join of all sales, each worker had missed 3.2 to 3.7M keys.
The collector copied 1.1M rows a second, and 10.4M in all where 5.7M were needed, because the logs overflowed while the simulator filled the owners.
In the next 48M rows on each worker, they missed 86, 249 and 153 keys. The answers of this run were not checked; `CacheCopyTest` checks every row.

A profile of those joins, with 55,000 rows in a task, puts about 16 ns a row in the join, of which 8 are the bucket's cache miss and 2 the check for changed keys. The pages were already huge pages.

### On 30 machines

With the copy, 0.2% of the rows still missed, and a lone D3 waited 50 to 80 ms for the slowest owner. The probable cause, which was not confirmed: a row is dropped if two other keys of its slot in
`RecentChanges` change during the request, and a request took up to seconds. That table is now four times as large. Once its copy is complete, a dashboard also reads a few missing keys from the store itself.

From a restart under load, workers missed up to 19M keys before the copy overtook them, and dashboards with up to 300,000 keys in a task waited 80 to 120 s, while the store was 24% busy. Above
131,072 keys they counted as bulk, and each one-core owner served 90,000 keys a second from one queue, in which the copies waited too. Now an interactive query is never bulk, its keys avoid an owner with a
backlog, and copies have a thread of their own. These three changes have only unit tests. Parents still copied up to 53M keys for 20M, and a copy encodes each row again; both remain to be improved.

### `steady` on `host`

One run of each on 32 cores, from a restart. All 80 or 81 checked answers of each were right. These precede the three changes above.

| store | dashboards' p99 in each 10 s, ms | D1, D3 and D4 p50 | refused |
| --- | --- | --- | --- |
| Unchanging simulator | 296, 75, 45, 66, 47, 24 | 18.2, 21.3, 21.8 | 0 |
| 1,000 changes a second | 505, 100, 49, 43, 37, 37 | 18.7, 22.6, 22.6 | 0 |
| One Redis, 140 s | 2,575, twice infinite, then 129 to 234 | 15.8, 105.5, 96.4 | 225 of 11,200, D1 and D2 among them |

No dashboard timed out on Redis, where a third did before joins were ranked by their keys. The cause of its refusals, and of one gap that emptied the caches, was not found. Exports waited 90 s for their
first page, and the caches were still filling at the end, so **warm `steady` on Redis is still not measured**.
