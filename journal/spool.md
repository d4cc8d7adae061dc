# The spool, the frame format and page delivery

Figures come from `SpoolBenchmark` (test scope): export-shaped rows of 8 columns, 8,192 to a frame, no engine, and a
client that discards the bytes. The machine was an AMD EPYC VM shared with other work, at a load of 15 to 78 on 32
cores, so wall times are pessimistic and noisy. "On disk" means the page cache. Each figure is a median of five.

## Segment format: encoded frames win

Segments could hold the exchange's frames as they arrive, or ready-to-send Arrow messages that a fetch only copies. Both
were built (Arrow: commit d475555, removed in 27564a7) and run alternately three times on 20.5M rows, with pages of
100,000 rows. The 100 MB/s link is a client that limits its read rate.

| M rows/s, runs 1, 2, 3 | encoded | Arrow |
| --- | --- | --- |
| Spool space | 586 MB | 1,751 MB |
| Append, in memory | 302, 204, 116 | 29, 23, 14 |
| Append, spilling | 136, 33, 30 | 16, 9, 12 |
| Arrow fetch from memory, loopback | 9.8, 12.0, 4.3 | 7.6, 6.7, 8.3 |
| The same, for each core used by server and client | 5.5, 5.3, 6.5 | 8.0, 7.7, 6.9 |
| Arrow fetch from disk, loopback | 10.4, 6.6, 5.8 | 11.5, 6.5, 6.5 |
| Arrow fetch from memory, 100 MB/s | 1.11, 1.15, 0.95 | 0.98, 1.02, 1.14 |
| JSON fetch from memory | 4.4, 3.4, 2.3 | 2.1, 2.5, 2.6 |
| Raw loopback in the same run, MB/s | 1,875, 1,649, 902 | 1,954, 1,414, 1,490 |

Both send the same bytes, and transcoding overlaps with the socket, so the fetch rates differ by less than the noise.
Arrow segments save a tenth to a third of a fetch's CPU, but spend as much in the append, which is serial and keeps the
workers waiting, and they take three times the space. General compression on top of frames was not tried.

## Against the targets

| measure | target | measured |
| --- | --- | --- |
| Append 50M rows | within 3 s to `SPOOLED` | 0.3 to 1.3 s in a new process |
| Arrow, one client | 60% of loopback | 44%, 61%, 40% from memory: missed in two runs of three |
| JSON, one client | 3M rows/s | 4.4, 3.4, 2.3 |
| 1,000 rows from disk, 600 cursors in turn | p99 2 ms | p50 0.2 to 0.9 ms, p99 6.5 to 11.7 ms at load 60: missed |

A fetch passes through four thread wake-ups, so the misses probably measure the overloaded scheduler. They need a
run on idle cores.

## Frames

A row of the export takes 27 bytes, against 83 as Arrow. One thread, for each value: encoding integers 1.6 ns, encoding
all columns 4.5 ns, decoding 1.4 to 2.7 ns. Decoding to Arrow runs at 35 to 46M rows/s, and to JSON at 5 to 7M.

- `Math.min` over longs was the encoder's largest cost. A plain `if` took integer columns from 90 to 125M rows/s.
- Decoded and sorted strings are flat, which would add about 20 bytes to an export's row at each later hop. The encoder
  therefore detects columns with up to 256 values. That is about half of the encoding time of this shape; dictionary
  vectors skip it, and unique strings give up after 256 rows.
- Separate unpacking loops for widths 1, 2 and 4 made no difference that the noise let through.
- Timestamps were 30% of the JSON time. Caching the text of a day, together with a branch-free path for strings of up
  to 16 bytes, took JSON from about 4.6 to 5.1M rows/s and more; the two were not timed apart.
- A frame's checksum does not cover its position, so a disk that swapped two frames of equal size changed an answer. The
  index in memory now has a hash of each block's checksums. A position inside the checksum would have changed the frame
  format, and would still accept a file of an earlier process.

## Buffers

- Chunks first came from Netty's pooled allocator. For buffers of 400 KB it freed and zeroed a 4 MB arena chunk again and
  again, which cost more than any transcoding kernel. They now come from the spool's pool, in one size.
- Each chunk was first a task of its own, and waking the next thread was the top entry of the profile. A step now runs
  for 2 ms, and a paused stream resumes when half of its chunks are sent.
- Page faults on fresh memory made the first 50M-row append take 194, 197, 306, 4,045 and 4,375 ms in five processes;
  the slow ones probably got pages that the host had not backed yet. With I/O threads touching four segments ahead it
  takes 320, 324, 453, 928 and 1,336 ms.
- A cursor copies each block out of its segment instead of pinning it. The copy is small in the profile, and a stalled
  socket then holds no spool space.
- Every memory pool kept freed blocks for good, up to half of its limit. They now return to the system after 30 s without
  reuse. With 3 workers on 4 cores, 45 s after exports of 20M rows, the coordinator had 292 and 300 MB resident (241 at its
  start) instead of 852 and 884 (330). Consecutive exports reach `SPOOLED` in 0.30 to 0.39 s either way. The first one after
  such a pause pays for the page faults: 0.71 and 0.77 s instead of 0.37 and 0.39.

## Admission and deadlock

These choices come from reasoning and tests, not from timings.

- **Estimates never refuse by themselves.** They can be 100 times too high, and 20 such exports would reserve any spool.
  Only a window of two frames is firm. The expected size is reserved from what is spare, at most half of it for each
  query and never the last quarter.
- **A frame is always accepted**, because its buffer is borrowed, but it waits outside the readable log until it has
  space. That keeps the limits exact without reserving a frame of memory for each running query.
- **A page is refused only when its producer is blocked.** `limit` may far exceed the result, so its size alone proves
  nothing. The missing rows are then reserved at once, from the average row size so far, or not at all. Waiting without
  a timeout would hang a client that holds the space itself in another, idle query.
- **A result that holds at most one segment always gets another** for a waiting fetch. Pages of one row therefore
  progress at limits of 0, with a full disk, and whatever other clients do; the model test checks this.
- A fetch beyond the current end discards skipped rows only once space is short, so that an offset that turns out to be
  past the end does not destroy the result.

## Repeated on cores that nothing else used

`SpoolBenchmark` on eight free cores, with other cores busy; median and range of five runs. "Disk" is the page cache.

| measure | target | from memory | from disk |
| --- | --- | --- | --- |
| One client, Arrow, 100,000-row pages | 60% of loopback | 2.45 GB/s (1.56 to 2.54) | 2.72 GB/s (2.02 to 2.97) |
| Loopback, in the same run | | 2.30 GB/s (2.13 to 2.50) | |
| One client, JSON | 3M rows/s | 7.7M (6.1 to 8.4) | 6.0M (5.4 to 7.2) |
| 1,000 rows with 600 open cursors, p99 (three runs) | 2 ms | | JSON 0.89 to 1.14 ms, Arrow 0.50 to 0.77 ms |
