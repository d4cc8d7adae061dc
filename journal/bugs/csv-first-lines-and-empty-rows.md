# CSV loads stored a header, or dropped a row

**Found by** independent testing of the loads (model-run), as leads that were then reproduced with `table add`.

| symptom | cause | fix |
| --- | --- | --- |
| `Country,2024`, `Store,1,2,3` and pandas' `0,1` were loaded as rows | A line with numbers above numbers was a row unless it had two years | It is refused if it has a usual name, only years above other numbers, or a sequence in equal steps that the rows lack, such as `Metric,10,50,90`. In an append, it is refused if it names a column of the table |
| `Acme,Customer`, and `root,admin` above many `member` rows, were taken for headers | Any one sign of a header sufficed | Words that are also categories, and differences of form, are weak signs, of which a line needs two |
| An export's rows of only NULLs were skipped | They look like the padding of a spreadsheet | A file with the name of an export keeps all rows |
| So were those of other files | The same | They are refused unless some column has a value in every other row |
| `COPY FROM STDIN` stored `AP8=` as those four bytes | Only the reader of S3 files had the check | Both use `Base64Fields` |

The word lists and the remaining guesses [were later removed](../csv-without-guesses.md).

**What no rule can decide.** Two of these examples [were later refused](csv-header-of-percentiles-was-loaded.md). `Leeds,City` above `Otley,Town` has the form of `Owner,City` above `Al,Rome`, and `Metric,50,90,99` that of `Alice,50,90,99`. The line `,` between `1,Al` and `2,Bo` is
what a spreadsheet writes for an empty row, and a database for a row of NULLs. Refusing those would refuse most files of text and most sheets
with a gap, so the command takes the likelier reading and prints the line. Base64 of a multiple of three bytes has no padding, and is also any word
of four letters, so `COPY` reads it as PostgreSQL does.

**Cost.** A header with one weak sign, such as `Product,Flavour`, now needs `header=true`. A sheet with a gap in every column needs `empty_rows=skip`.

**Tests.** `CsvLoadTest`, with the first three remaining cases as expected failures; `S3LoadTest.anExportedRowOfNullsIsLoaded`;
`CopyConversionTest.theBytesOfACsvResultAreNotStoredAsTheirBase64`.
