# Fuzzing the parsers

Nodes run with `-XX:+ExitOnOutOfMemoryError` and decode with unchecked off-heap reads. So one trusted length ends a node,
and one trusted index can crash the JVM. The tests had a few bit flips and truncations, each class with its own loop.

## Method

`testing.Fuzzer` replaces those loops. It mutates a valid encoding without knowing its format: bit flips, numbers near
powers of two (fixed-width and varint), truncation, deletion, copied ranges, a range repeated to 128 KB (which nests), and
random bytes. A case fails on an unexpected exception, after 30 s, or above 64 MB of heap allocation on its thread.
Off-heap input ends at a page that faults. Checksummed formats run twice: with the stale checksum the result must be
the original or an error, and with a repaired or skipped one it may be anything within those limits.

```
./mvnw test -Dgroups=fuzz -Dfuzz.scale=100 -Dfuzz.seed=2
```

At scale 1 the tests take about 15 s on two cores, besides the cluster that `FlightSqlTest` starts anyway. The long run,
on a shared machine and after the fixes below:

| parser | inputs | refused |
| --- | --- | --- |
| RPC frames; prefixes with a repaired checksum | 100,000; 100,000 | 91,252; 79,304 |
| Handshakes (none authenticated) | 200,000 | 62,343 before the proof |
| `RecordCodec`: records; plans; plans with their checksum | 500,000; 500,000; 100,000 | 334,081; 358,917; 98,835 |
| Batch frames; without verification | 200,000; 500,000 | 195,776; 306,808 |
| Broadcast sections without their hash: columns; indexes | 300,000; 240,000 | 177,334; 159,527 |
| Spool segments; spill runs | 30,000; 50,000 | 29,468; 48,926 |
| Catalogs, manifests and file indexes; with a repaired checksum | 180,000; 360,000 | 178,236; 314,275 |
| Users files | 50,000 | 40,301 |
| Flight tickets; statement handles; parameters | 10,000; 150,000; 450,000 | 10,000; 144,443; 287,008 |
| Parquet files (seeds 2 and 3) | 150,000 | 116,392 |

## Findings

| finding | found by | fix |
| --- | --- | --- |
| A six-byte Flight `DoPut` or `DoExchange` message, or a cancellation with a damaged schema, caused an `OutOfMemoryError` | Reading Arrow's source, then a test | Our own `DoPut`; see [library assumptions](library-assumptions.md) |
| A Parquet page size or a Thrift binary length was allocated as stated | Fuzzing | Limits from the column chunk and the input's size |
| So were the lengths of plain strings, and the sizes in delta headers | Reading trino-parquet's source | `PlainBinaryDecoder`, `DeltaEncodings` |
| Repeated bytes overflowed the stack in Thrift and in `RecordCodec` | Fuzzing | A depth limit in Thrift. `RecordCodec` reports the overflow as an error: a limit of 1,024 levels refused a valid query of 460 blocks |
| An attempt's plan travelled as a payload, which no checksum covered, so a flipped bit in a literal could change an answer | Reading | A CRC32C; a mismatch is `WORKER_LOST` |
| `WireInput` accepted a length up to a few bytes beyond the end, and padded the value with zeros | Reading | An exact check |
| A broadcast index could return rows beyond its image, by which columns are read unchecked | Fuzzing | Rows, dictionary codes and row counts are checked when a section opens |
| A decimal of millions of digits in a statement handle would be parsed, in quadratic time | Reading | A length limit |
| A null handshake proof, a null metadata record, an incomplete format 1 manifest and an unparsable ticket were internal errors | Fuzzing | Proper errors |

The batch codec, RPC frames, spool, spill files and users file had no finding.

Costs: `PlainBinaryDecoder` takes 8.5 ns for a string of about 20 bytes, and the library's decoder 8.2 ns (best of 600
alternating runs). Opening an index of 20M rows, once on each worker, takes 24 to 102 ms if it is hashed and 6 to 40 ms if
it is direct (zero-filled tables, in two runs; up to 233 ms while the machine was overloaded). Probes are unchanged.

## What remains

- Parquet pages without a CRC can be damaged before the import without any sign. Block checksums protect them from then on.
- A well-formed control message from an authenticated peer is trusted: its plan is decoded here, but not executed.
- An offset within a section that passed its hash is an `IndexOutOfBoundsException`, and so an `INTERNAL_ERROR`.
- There is no coverage guidance, and the allocation limit does not see other threads, such as the server's for tickets.
