# Scheduling

## Time slices

Problem: A1's sums led its profile after the join index, although its 20,000 groups (1 MB) fit the L2 cache. With 1 ms
slices and one queue, a task that could go on woke an idle thread, which took it to another core; and on a busy worker two
tasks took turns on each core. Either way the table was reloaded every millisecond.

Change: a task that can go on is queued without a wake-up, and a slice lasts 10 ms unless a task of the first two levels is
waiting, which still ends it after 1 ms.

Process CPU of the workers for one warm query on `host`, in ms, two runs each on a shared machine:

| cores | query | before | after |
| --- | --- | --- | --- |
| 16, shared with a build | A1 | 762, 835 | 617, 551 |
| 8 | A1 | 562, 558 | 479, 454 |
| 16, shared with a build | A2 | 1,932, 2,067 | 2,179, 2,048 |
| 8 | A2 | 1,629, 1,691 | 1,385, 1,686 |

A2's tables exceed the cache either way. Its latency rose from 196 to 332 ms in the runs that shared their cores, and did
not change on the 8 free ones (298 and 339 ms before, 295 and 332 ms after).

## Long queries under a backlog

Problem: on idle cores, `steady` from a cold start met its dashboard target, but with two of three seeds analysts were
refused for 90 s and more. Twenty exports start at once. In round robin they all held their sort memory until the last one
ended, the pool stayed at the spill threshold of 65%, and admission rejected large queries above 60%.

Three changes, made together and not measured one by one:

- Admission rejects large queries above 85%, which spilling state does not reach.
- The last level is first come, first served in turns of 5 s, so exports end one after the other.
- A query that scans over 2M rows on a worker starts at level 2. Before, a dashboard that had to decode cold columns passed
  60 ms and then waited behind every older analyst query; under overload its p99 was 2.5 s.

With all three, on idle cores and the same seeds, nothing was refused and the analysts' first page had a p99 of 0.9 to 1.2 s.
