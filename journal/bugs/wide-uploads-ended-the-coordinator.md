# Concurrent uploads into a wide table ended the coordinator

**Found by** independent testing of limits (model-run).

**How it showed.** 32 connections each copied 10 MB into a table of 1,500 columns. The coordinator exited with `OutOfMemoryError`.

**Cause.** An upload was charged 8 MB, but its Parquet writer retains 48 KB for each column before it has a value. Dictionaries of distinct
values took up to six times the row group's size: 47 MB for 30 short columns. The decoder's buffers for rows of up to 16 MB were not charged, and neither was an export's writer.

**Fix.** An upload reserves 128 KB for each column when it starts, and more when the measured size of its writer and buffers exceeds that. An export reserves
what exceeds the allowance of its permit. A page has fewer values in a wide file, because the writer discards a useless dictionary only after the first page: the 30 columns then took 14 MB.
A row group has at least 16 KB for each column, which keeps the footer of a wide file small.

The writer's own count was 12% below the live heap in most trials, and 50% below it for long, compressible strings, so the values count twice.

**Cost.** With the default heap, a user runs two uploads of 1,500 columns at a time, and the others are `BUSY`. An upload that outgrows its reservation while the share is full is `BUSY` too.

**Test.** `WideTableLimitsTest.copyReservesTheBuffersOfEachColumn`. The charges for long rows and for exports have no test of their own.
