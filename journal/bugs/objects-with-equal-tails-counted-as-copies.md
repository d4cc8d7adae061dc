# Different S3 objects counted as copies

**Found by** independent testing of the sources (model-run), as a lead that was then reproduced with two files of pyarrow that differ in one value.

**Symptom.** `table append --new-files-only` skipped the second object, and exited with 0.

**Cause.** Objects with another ETag were compared by their size, their footer and 32 KB before it. The indexes of a dictionary are packed into a fixed number of
bits, so another value in an early column changes none of those.

**Fix.** The load history has the hash of all bytes, as for a local file. `COPY` has no history, and does not compute it.

**Cost.** A load reads each new Parquet object once more, in one stream. `table add` of four objects with 153 MB from a server on the same machine, with two
workers on four cores of a busy host, took 2.9, 3.4 and 2.8 s against 3.5, 2.6 and 2.6 s. Those are medians of four warm loads, in alternating runs, so the cost
is within the noise there. It was not measured over a network, where one very large object is the worst case.

**Test.** `S3LoadTest.objectsThatDifferOnlyInAnEarlyValueAreNoCopies`.
