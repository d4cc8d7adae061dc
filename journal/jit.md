# JIT compiler cost

Problem: the JIT compiler took 11 to 14% of the servers' CPU in the second minute of `steady`, 34% during the first query,
and about a third of a real one-core worker. Every off-heap access inlines a deep `MemorySegment` call tree, so each
method that inlines a kernel compiles that tree again. All figures are from a shared machine (load 15 to 70).

## Options

One coordinator and one worker on two cores, `small`, 12 runs of each of the nine queries and then 12 more of seven. Variants
in one round ran at the same time on different cores, once each. Seconds of thread CPU:

| round | options | worker C2 | coordinator C2 | worker execution | wall time of the first 108 queries |
| --- | --- | --- | --- | --- | --- |
| 1 | None | 16.9 | 16.6 | 23.2 | 35.2 |
| 1 | `InlineSmallCode=800`, `FreqInlineSize=100` | 10.0 | 9.2 | 22.8 | 31.9 |
| 1 | Thresholds: compile a looping method after few calls, and rarely on the stack | 15.1 | 16.6 | 21.7 | 31.9 |
| 1 | Both, and `LoopMaxUnroll=4` | 7.6 | 8.4 | 21.6 | 28.1 |
| 2 | Thresholds, `LoopMaxUnroll=4`, `InlineSmallCode=1000` | 13.0 | 18.1 | 23.2 | 39.6 |
| 2 | That, `FreqInlineSize=100` and the parallel collector | 9.8 | 11.3 | 24.1 | 38.4 |
| 2 | That with G1, `FreqInlineSize=50`, `Tier4InvocationThreshold=15000` | 6.7 | 6.6 | 25.5 | 38.2 |

Chosen: `InlineSmallCode=1000`, `FreqInlineSize=100` and the thresholds; this exact combination was timed only on `host`.
There, on 8 cores, the first D1 took 21 CPU-seconds instead of 24, and warm queries changed by less than the noise (A1 295
and 322 ms of CPU, A2 966 and 898, E1 18.0 and 16.9 s).

## What failed

| idea | result, ns a value |
| --- | --- |
| `LoopMaxUnroll=4` | It stops vectorization: hashing 0.15 becomes 1.67 |
| `Unsafe` instead of `MemorySegment`, for a shallow call tree | It stops vectorization too: hashing 0.21 becomes 1.16 |

## Which loops vectorize

A loop over `Buffer.getLong(index)` vectorizes. The same loop over `NativeMemory.getLong(address + 8L * index)` does not.
`Packing` now uses buffers:

| loop | addresses | buffer |
| --- | --- | --- |
| The range of a column | 0.6 + 0.43, in two passes | 0.12 |
| Widening shorts | 0.66 | 0.21 |
| Narrowing to shorts | 0.63, with the loop for any width | 0.19 |

## `Unsafe` for addresses only

The guess that the `MemorySegment` call tree is the compiler's cost was wrong. A worker's compilation log over six minutes of
mixed load has 3,854 optimizing compilations of 3,277 methods, and no class takes 3% of their time. One worker and one
coordinator on two cores, `small`, after 2,000 queries; the variants ran at the same time, once each. Seconds of thread CPU:

| variant | worker C2 | worker execution and network | whole worker |
| --- | --- | --- | --- |
| `c489a55` | 10.2 | 27.3 | 44.2 |
| `Unsafe` in all accessors | 9.5 | 26.6 | 42.7 |
| That, and C2's thresholds 12 times higher | 3.9 | 31.1 | 41.7 |
| That, with the JVM's inlining limits and the usual thresholds | 19.7 | 26.6 | 53.0 |

Higher thresholds only move the cost into slower code, which goes on, so the options stay. `Unsafe` does save a bounds check
in loops over addresses, which never vectorized. Execution CPU of 12 rounds of 29 queries on 16M sales, run at the same time:

| accessors | seconds | decision |
| --- | --- | --- |
| Segments | 143 | |
| `Unsafe` in `NativeMemory` and `Buffer` | 131 | Packing no longer vectorizes: 0.28 ns a value becomes 3.1 |
| `Unsafe` in `NativeMemory`, segments in `Buffer` | 128 | Chosen |

## Regressions that were not the compiler's

Separate runs had D1 at 5.7 ms and one row at 1.0 to 1.7 ms for `bb22fee`, and at 7.8 and 2.1 ms for a later commit. Three
clusters on `small` therefore ran on the same cores, and one client alternated among them. Median ms, in two series:

| query | `bb22fee` | `c489a55` | `c489a55` with the JVM's inlining limits |
| --- | --- | --- | --- |
| One row | 2.26, 1.79 | 2.46, 1.81 | 2.29, 1.79 |
| D1 | 5.55, 5.44 | 5.66, 5.10 | 5.75, 5.49 |
| One row, after a pause of 25 ms | 2.95 | 2.99 | 2.89 |

Neither the limits nor the dispatch tree costs latency, but a pause does. `zaffre bench` slept for 25 ms whenever a query was
not yet released at its first status request, which was about every second time. It now first waits for half of the query's
own time. On an idle machine one row then took 1.2 ms: that is a change of the measurement, not a gain. D1's difference was not
reproduced; it had compared medians of nine instances.
