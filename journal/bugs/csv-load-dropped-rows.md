# A CSV load dropped rows

**Found by** independent testing as a data engineer (model-run), and independent testing of the connectors (model-run).

**Symptom.** Of two concatenated exports, the first 15 rows were skipped as titles. `COPY` omitted a whole file whose header had text
after a quote. A damaged later member of a gzip file ended the file. The first name of a list became its header, whereas a header of
dates and a repeated header became rows.

**Cause.** Any early line with another number of fields was a title, and any line of plain words a header. An error in the header left
an empty sample, whose end counted as the first row. The `GZIPInputStream` of the JDK takes an invalid member header for the end.

**Fix.** `CsvHeaders` accepts only prose as a title, needs evidence for a header, and refuses the rest. A malformed header is an
error, and Commons Compress reads gzip. The command prints every line that it skips.

**Cost.** Some files of only text now need `header=true`. A gzip file with bytes after its last member is refused.

**Test.** `CsvLoadTest`, `CopyConversionTest`.
