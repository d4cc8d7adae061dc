# Loads convert exactly, or refuse

**Problem.** Independent testing (model-run) found eleven ways in which a load exited with 0 and stored other values, rows or types
than its files had. They had three causes:

- Four readers (local Parquet, Parquet in S3, CSV, and the formats of `COPY`) each called the cast of SQL, which rounds.
- Types were merged from the files' schemas first, and met the table's later. `COPY` never told the load its target.
- The CSV inference took the likeliest reading, and said nothing.

## Decision

`ColumnTypeResolver` decides each type once, with the table and all files in view. `ConvertedSplit` wraps every reader, and
`ExactCasts` runs the cast of SQL and then verifies the rows that it may have changed. A failure is bisected to its row.

| question | options | choice |
| --- | --- | --- |
| Whether a Parquet column fits an inferred type | Convert, and start again with a wider type after a failure; read the column first | Read it first, only if the types differ. The merge read such columns already, and a restart would repeat a whole load. Declared types need no such read |
| The same for CSV | A third pass; more facts in the first pass | The profile records trailing zeros, and which integer and floating types lack a value |
| Where "declared" is stored | A new field; an entry in the constraints | A constraint without a condition. It follows renames, and the previous release reads it, so it works before a cluster is finalized |
| What fits a DOUBLE | Only the shortest text; any text that the value rounds to | The second, because C and NumPy print 17 to 19 digits. For REAL that would let the amount 1234567.88 pass and read back as 1234567.9, so REAL takes only its shortest text or that of the equal DOUBLE |
| The zone of `COPY` | Keep times as text until the `INSERT`; send the zone with each file | Send it. Files with and without a zone have no common type that keeps both meanings |
| `table replace` of a declared column | Infer again; keep | Keep, as it keeps constraints. `--column` then had to work for Parquet, or a type could not be changed at all |
| Base64 in CSV results | Write `\x00ff`; read Base64 | Read it, because the results' format is documented. `COPY` follows PostgreSQL, and refuses padded Base64 |

A column of only NULLs has a type that means nothing, but one whose values were deleted looks the same. The first idea was to tell them
apart by the estimate of distinct values; that counts NULL, and estimates must not decide results. Refusing to retype after any delete
would keep text for ever in a table that is corrected nightly. Now the commit that removes the last value of a text column declares
it, and other types stay after a delete while the new values fit.

A first line of only text is a header or a row, and nothing proves which. Refusing all such files would refuse `name,city`. The
inference now needs evidence, a usual name or another form than the values, and the command prints the line that it took.

With a worker of the previous release, whose casts round, only conversions that cannot lose a value are planned. Inferred types then
widen as before, declared ones refuse, and `COPY` casts in its `INSERT`. One manual run with each order of the upgrade confirmed this.

## Measurements

`table add` on two workers, against `e4b84e15`, alternately; medians of five runs, in seconds. The four cores were on a shared machine
with a load average of about 45, so differences below 10% are noise. The new build also had other changes.

| source | elapsed before | after | CPU before | after |
| --- | --- | --- | --- | --- |
| CSV, 1.5M rows of six types | 13.2 | 13.0 | 23.8 | 22.7 |
| The same with gzip | 12.9 | 13.4 | 22.6 | 23.1 |
| CSV, 1M rows with three doubles of 16 or 17 digits | 4.8 | **5.7** | 6.3 | **8.3** |
| Parquet, 8M rows | 2.5 | 2.6 | 4.3 | 4.7 |
| The same, appended with BIGINT for an INTEGER column | 2.7 | 2.6 | 4.3 | 4.7 |
| CSV, 1,000 rows | 1.2 | 1.2 | 0.3 | 0.3 |

Each long double is parsed and printed in both passes, to see that no digit is lost. An independent test (model-run) saw 1.1 to 1.8
times the former time on its own files, in single runs on the same busy machine. That has not been repeated on an idle one.

Of 73 respellings of one CSV file, `table add` gave the clean file's rows for 43 before and after, an append to a declared table for
45 and 47, and `COPY`, which infers nothing, for 27 and 28. No file that loaded before was refused.
