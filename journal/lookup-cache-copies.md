# Copying lookup caches between workers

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
