# Exact loads still changed some values

**Found by** independent testing of the change (model-run).

| symptom | cause | fix |
| --- | --- | --- |
| An appended 19.99 read as 19.989999771118164 after a later append | It fitted an inferred REAL by its shortest text, but widening to DOUBLE keeps the bits | A file of DOUBLEs or large integers widens the column at once. CSV and DECIMAL values make the REAL declared |
| A CSV file with only `NA` made text of a DOUBLE column of NULLs | The type of such a column was ignored, although the file had no value to replace it | The column keeps its type |
| `COPY` moved Spark's INT96 timestamps by the session's offset | INT96 is read as a TIMESTAMP, which is a local time | In Spark's files it is an instant for a TIMESTAMPTZ column |
| Elements of DOUBLE, NUMERIC and TIME arrays were rounded or lost an offset | They were compared with a cast that does the same | They are verified like single values |
| The header `,0,1` of pandas became a row, and `,fruit` above text was refused | The unnamed index column was no evidence | An empty name above 0, 1, 2, ... marks a header |

Widening a REAL for CSV values was rejected: a table's own export would then differ from its stored rows.

**Cost.** A value that needs a DOUBLE is refused once the REAL is declared; `table replace --column` changes the type.

**Test.** `ColumnTypeResolverTest`, `CopyConversionTest`, `CsvLoadTest`.
