# Encoding one export on several threads

Problem: on `host`, one Flight SQL stream gave 10M rows/s against a target of 25M, and four parallel Arrow fetches 35M against 60M.

## The profile

20M rows of E1 on four cores of a busy 2.1 GHz Xeon, in CPU ns a row, from one run of eight exports each. A row has 88 bytes in Arrow.

| thread of a Flight stream | before | after |
| --- | --- | --- |
| Decoding the spool and encoding Arrow | About 72, on one thread | About 64, on up to four |
| The coordinator's event loop | About 54 | About 37 |
| The whole coordinator | 147 | 123 |

| change | gain by itself |
| --- | --- |
| A batch is one direct buffer with its protobuf prefix (`BatchMessage`) | Arrow's message starts with a heap buffer, so Netty copied every HTTP/2 frame. That copy, 15% of the event loop, is gone |
| `ParallelEncoding` divides a page among up to four threads | It removes the bound of 14M rows/s of one thread. It showed no gain until the next change |
| `bench export` has a young generation of 64 MB instead of ZGC | **A change of the measurement.** Arrow's Java client copies each batch through a new array. On 16 cores, with the other changes, 7.9M rows/s became 16.7M |
| Frames of 1,024 values or more use the SIMD kernel of segments | Unpacking fell from 13% to 5% of the encoder's samples |
| Pages are also encoded ahead of parallel fetches while half of the threads are idle | With 8 threads instead of 4, 38M rows/s against the earlier 35M, in separate runs |

A first `BatchMessage` implemented gRPC's `KnownLength`. gRPC then copies the stream into its own buffers, and the window's accounting ended before the bytes were sent. `FlightLimitsTest` found that.

## The roofline

On 16 EPYC cores, 50M rows take the workers 9.1 to 9.7 CPU seconds and the coordinator 5.4 to 6.4. That bounds any client at about 52M rows/s, so **60M needs less CPU and not more threads.**
The workers spend 45% on frames, of which 12 on the hashes that let an export resume, 23% on the scan and its join, and 19% on the lookup cache. The coordinator makes six to eight
passes over a string column, from its packed lengths to Arrow's offsets; decoding straight into Arrow's buffers was not built.

One connection carries 2.2 GB/s at 25M rows/s, and its event loop spends three quarters of its time in `writev`. A Flight client's own event loop took more CPU than the server's, for
reading and for reassembling frames of 16 KB, so it is the likely limit of a stream.

## With checked results, and fewer passes

`bench export --rows 50000000 --runs 3` on `a0f03ee6`: 16 otherwise idle EPYC cores for the servers, and 12 others for the client. Each kind began with one untimed export, whose values equaled the
oracle's. The timed ones check only row counts.

| client | M rows/s | target | CPU s of the workers; of the coordinator |
| --- | --- | --- | --- |
| One page at a time, as the cluster's first queries, so with cold caches | 18.9 | 30 | 21.3; 7.4 |
| Four parallel fetches | 39.3 | 60 | 8.9; 6.2 |
| One Flight SQL stream, with Arrow's Java client | 16.2 | 25 | 10.1; 6.2 |

On three Xeon cores, the process of the Flight client took 290 to 340 CPU ns a row with its JIT compiler, and the coordinator 130 to 155. Batches of 2,048, 8,192 and 65,536 rows were within 5% of the default.

The profile of E1 there, as shares of all nodes' samples: frames on the workers 18%, the coordinator's decoding 11%, the row hashes 10%, lookups 11%, the scan with its join 14%, `writev` to the client 8%,
and Arrow's buffers 6%. No kernel has over 6%.

Three kernels were then changed: integers are packed in pairs, or in eights up to 8 bits (5.4% of the samples before); Arrow's string offsets and bytes are written in one pass (about 4%); and the checks of
codes and of ASCII text can vectorize (1.3%). **Their gain was not isolated, and the rates above were not measured again.** It is at most those 11%, so the targets remain missed. Decoding straight
into Arrow's buffers would save an estimated 6% more. Dictionary-encoded Arrow columns would remove a fifth of the bytes, but change every client's schema.
