# The cost of an exported row

Problem: E2, Flight SQL and parallel Arrow fetches miss their targets, and on real clusters the coordinator's link limits E1.

All figures are for 50M rows of `host` on 8 cores, which the clients shared. **The machine's other cores were overloaded**
(load 25 to 80), and one build's CPU time varied by 45% between alternating runs. The old and the new build therefore ran at
the same time on the same cores. That compares CPU time, but says nothing about the targets, which need an idle machine.

## All changes together

| measure | before | after |
| --- | --- | --- |
| E1, bytes a row between nodes | 29 | 23 |
| E1, workers' CPU, ns a row (three comparisons) | 314, 275, 275 | 246, 220, 213 |
| E2, workers' CPU | 709, 668 | 636, 549 |
| E1 as Arrow pages, coordinator's CPU | 158, 169 | 167, 176 |
| E2 as Arrow pages, coordinator's CPU | 159, 133 | 150, 136 |
| E1 through Flight SQL, coordinator's CPU (one comparison) | 182 | 168 |

The time to the last row did not differ by more than the noise.

## Each change

The times are ns a row, from profiles of separate runs, so only large differences are meaningful.

| change | part of the profile | before | after |
| --- | --- | --- | --- |
| A dimension's short strings are copied in blocks of 256, directly after their prefetch. They had left the cache by the time of their first use | E2: prefetching and copying them, up to the partitions | 95 | About 48 |
| Queued frames are in the task's memory. Netty's allocator returned its chunks to the system, so a reducer that ran ahead faulted in its whole output | E2: page faults for payloads | 16 to 69 | Not among the largest entries |
| Sort rows have 4-byte fields for small types and for strings: 66 bytes instead of 82 | E2: prefetching rows in sorted order | 70 to 76 | 48, 62 |
| A frame stores the common prefix of its flat strings once, and divides integers by their common step | Bytes of E1 | 29 | 23 |
| The price of the prefix | E1: the coordinator restores the strings; it copies and checksums less | 0 | 7, less 5 |
| A Flight stream resumes when half of its window is sent, not after each batch | See the table above | | |

Not measured separately: the size bound of a frame is computed once instead of twice, and the one active stream of a
sequential read may have the largest window (it had 1/N of the total, so 64KB with 256 ranges).

## What failed, and what was not built

- Prefetching the end of each dimension string as well: the copy fell from 69 to 57 ns, but the prefetch rose from 26 to 43.
- Not built: bit widths. By calculation they save 4 more bytes of E1, but no unpacking loop would vectorize, and the
  coordinator's CPU already limits a fetch on one host.
- Not built: several encoding threads for one Flight stream. gRPC's event loop took at least as much CPU as the encoder.
  It copies each HTTP/2 frame, because Arrow's marshaller puts a heap buffer into every message.
- E2's largest remaining costs are the prefetch of sorted rows, the lookup's buckets (42 ns), and the two passes that load
  the sort keys (34 ns). Its fetch cannot start before the first range is sorted, so the fetch rate bounds it too.

## Encoding the next page ahead

A client that fetches one page at a time waits while one thread encodes it. `PagePrefetcher` encodes the next page on several threads
meanwhile. E1 had 19.8M spooled rows, in pages of 100,000; the coordinator had three cores and a Python client one, **on a shared
host** (load average 22). The variants alternated in one process.

| format and client | M rows/s, streamed | prefetched | coordinator ns a row, streamed | prefetched |
| --- | --- | --- | --- | --- |
| CSV | 4.7 to 6.1 | 9.5 to 10.4 | 184 to 225 | 210 to 229 |
| Arrow, `http.client`'s `read` | 12.1 to 15.5 | 12.7 to 15.7 | 63 to 82 | 88 to 106 |
| Arrow, `readinto` one reused buffer | 17.8 to 27.3 | 21.6 to 26.0 | 56 to 81 | 73 to 87 |

It is kept for CSV and JSON. For Arrow it gains nothing: the client alone takes 42 to 55 ns a row with `read`, and the kernel copies a
page that has left the CPU's cache at a third of the speed. **The target of 30M rows/s is missed.** Sending a prefetched page with
`Content-Length` was worse still: the same client then took up to 160 ns a row.

One Flight SQL stream was left as it is, at 14.5 to 16.6M rows/s here against a target of 25M. pyarrow took 67 ns of CPU a row, more than
the encoder (48) or the event loop (49).

## Validating text once, and prefetching Arrow after all

Validating UTF-8 for each row took 12 of the encoder's 42 ns a row. A frame's string bytes and prefix are now tested for ASCII in one pass, and a
dictionary with other text is validated by entry. Only other flat text is still read by row. The earlier verdict on prefetching Arrow came from a Python client
that was itself the limit; with the Java client it doubles the rate, so Arrow is no longer an exception.

E1 had 29.7M rows, on a shared host (load average 4 to 15). Each figure is the mean of three runs, from submission to the last row, in M rows/s.

| variant | one page at a time | four pages | Flight SQL |
| --- | --- | --- | --- |
| Before | 13.5 | 38.1 | 11.6 |
| Validation once for each frame | 17.9 | 57.0 | 17.5 |
| Also prefetching Arrow | 35.1 | 55.0 | 17.1 |

On another machine, with 50M rows and after `steady`, the gains were smaller: 11.1M to 24.5M and 27.6M rows/s for one page at a time, 31.4M to 34.8M for four, and
9.4M to 10.2M for Flight SQL. The cause of that difference was not examined.

The socket takes 10 ns a row on the server and 9 in the client, so one connection's roofline is about 100M rows/s.

Flight SQL misses its target of 25M. No server thread is saturated: the encoder takes 20 ns a row and the event loop 17, of the 60 that elapse. Arrow's Java
client copies each batch through a new heap array and takes 46 ns a row in all threads; pyarrow takes 80, and reads 17.6M rows/s. Batches of 16,384 or 65,536 rows
gave 16.7M and 16.6M, and those of 1,024 gave 13.1M. A client with a small young generation instead of ZGC read 19.8M. Encoding in parallel was therefore not built.
