# Flight SQL and bound parameters

## Streaming

The target is 15M rows/s of E1 to one client, with an exact batch size on request.

A stream requests pages from the spool like an HTTP client and encodes them with the same kernels into pooled memory,
which Arrow's library wraps and gRPC queues without a copy. Exact sizes cost one copy through a `BatchBuilder` when a
batch spans frames, so they are opt-in. A virtual thread for each stream would be shorter code, but encoding would
occupy the carriers that run the queries' control threads; it was not built.

E1 had 19.8M rows of 87 bytes, read by pyarrow 23.0.1 over loopback after the query was spooled. HTTP read Arrow pages
of 100,000 rows and discarded the bytes. **The 14 cores were shared with other builds and clusters**, so the spread is
large and only the variants within one row of the table alternated. Million rows/s:

| variant | load average | no header | 1,000 rows | 65,536 rows | HTTP |
| --- | --- | --- | --- | --- | --- |
| 2MB unsent (chosen), first runs | 86 | 2.4, 5.3, 4.5 | 2.9, 4.7, 4.5 | 4.2, 3.8, 5.7 | |
| 2MB unsent (chosen) | 29 | 8.9, 15.7, 10.7 | 11.3, 9.7, 10.4 | 5.7, 6.0, 7.0 | 14.4, 10.0, 16.4 |
| Decode the next batch while the socket is full | 26 | 8.1 to 9.0 | 7.7 to 9.2 | 6.0 to 6.7 | 9.9 to 15.9 |
| 8MB unsent | 65 | 1.9, 5.2, 5.7 | 3.0, 5.4 | 3.3, 5.3 | 3.4, 5.1 |

- One run reached the target; the median of its series, 10.7M rows/s, misses it. From submission to the last row, with
  the query still running, the rate was 3.9 to 5.1M rows/s at load 86. A quiet machine has not been measured.
- The encoding thread took 1.1 to 1.3 s of CPU and gRPC's event loop 1.1 to 1.5 s, so either limits a stream to about
  15M rows/s. A profile shows the event loop copying in `CompositeByteBuf.getBytes`, probably because Arrow puts a heap
  buffer in front of each message. Avoiding that needs a marshaller of our own for `DoGet`.
- The guess that large batches are slow because decoding and sending do not overlap was not confirmed. Decoding ahead
  gained nothing and raised the coordinator's CPU time from 2.3–3.0 s to 3.9–4.3 s, so it was dropped.
- Starting the server took 138 ms of CPU, beside the planner's warm-up.

## Parameters

A parameter is a token that becomes the same placeholder as a literal, and the binder reads its value from a list. So
values never reach a parser, and all executions share Calcite's tree. Only a row count is written into Calcite's text,
as a validated number.

The JDBC driver accepts only values that suit the server's parameter schema, so declaring everything `VARCHAR` would
break `setInt`. The binder records the type of each parameter's context while it plans with NULLs.

The driver writes a timestamp's milliseconds into a vector of any unit. With the microsecond type of our results,
2026-03-01 silently became 1970-01-21; a test with the stock driver found it. Parameters now suggest milliseconds.

The driver also converts numbers: it truncated 0.9 for a `BIGINT` parameter, so `sum(quantity * ?)` gave 0. Its bytecode leaves these options:

| declared type | accepts | verdict |
| --- | --- | --- |
| `BIGINT` | Every number, truncated | Kept beside columns whose statistics show more than 15 digits, such as hashed ids |
| `DECIMAL` | A `BigDecimal` of the same scale | The same |
| `VARCHAR`; a union; NULL | Only a string; nothing; only NULL | Breaks `setInt` |
| `DOUBLE` | Every number, exact up to 15 digits | Chosen. The server turns it back into an exact number, so filters are still pushed down and decimal sums stay exact |

`setInt(2)` and `setDouble(2.0)` arrive as the same bytes; both count as the integer, as before. Only a field that returns our metadata is
converted, so a client that picks its own types keeps its doubles. No declared type saves the microseconds of `setTimestamp`, because
Avatica stores milliseconds when it is called. Declaring `VARCHAR` would turn that loss into an error, but for every timestamp.

Handles of prepared statements hold the text and the values. A table of handles would need limits and expiry, and a
pooled connection's statement would fail after it.

## The send window and the write size

E1 had 50M rows, spooled before pyarrow read it, **at load averages of 35 to 70 on 16 shared cores**. CPU times are ns a row.
A profile put 40 of the event loop's 90 ns into `writev` and 13 into the copy suspected above, so the marshaller was not built.

| variant, alternating, no header | M rows/s | event loop | encoding thread | pyarrow |
| --- | --- | --- | --- | --- |
| gRPC's `isReady` at 2MB, writes of 64KB | 7.8, 6.1, 9.3, 10.1 | 96, 94, 77, 81 | 76 to 94 | 159 to 172 |
| `SendWindow`, writes of 64KB | 6.5, 5.3 | 95, 98 | 94 to 95 | 145 to 156 |
| `SendWindow`, writes of 512KB (chosen) | 8.8, 6.5, 9.7, 8.9 | 71, 71, 68, 62 | 76 to 84 | 143 to 148 |
| `SendWindow`, writes of 2MB | 7.0, 7.3 | 87, 85 | 83 | 158 to 162 |

- Larger writes save about a fifth of the event loop's time. The rate does not show it, because the client is slower.
- The window alone gains nothing for default batches. It matters when one batch exceeds 2MB, which stopped encoding until
  the batch was nearly sent: batches of 65,536 rows gave 6.4M rows/s with both changes and 3.6M without (one run each).
- pyarrow took 10 to 24 page faults for each 1,000 rows, because glibc returns each message's memory to the kernel. With
  `MALLOC_TRIM_THRESHOLD_` and `MALLOC_MMAP_THRESHOLD_` raised, its time fell from 165 to 86 ns a row.
- No run reached 15M rows/s; the best was 12.2M. A quiet machine has not been measured. `zaffre bench export --flight-url`
  measures the whole export with Arrow's Java client.

## Further attempts

On an idle machine a stream carries 11M rows/s. On shared cores, the event loop took about 50 ns a row, the encoder 43, and
each of two threads of Arrow's Java client 40 to 45; that client copies every body through a new heap array. 88% of the event
loop's time followed a read, presumably of a window update, so the client's flow control paces the stream.

| attempt, alternating with the unchanged build | M rows/s | unchanged |
| --- | --- | --- |
| A handler that writes the parts of a composite buffer separately, which removes the event loop's copy | 11.1, 12.3, 11.1 | 9.9, 13.2, 11.8 |
| Batches of 16,384 rows | 11.5, 9.3 | 11.7, 10.7 |
| The parallel collector and a small young generation in the client | 11.2, 11.8 | 11.7, 10.7 |

None was kept. Without the copy, `writev` took the cache misses instead.
