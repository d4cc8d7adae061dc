# A CSV header of percentiles was loaded as a row

**Found by** independent testing of the loads (model-run), as the rest of [an earlier fix](csv-first-lines-and-empty-rows.md).

| symptom | cause | fix |
| --- | --- | --- |
| `Metric,50,90,99` and `Threads,1,2,4,8` were loaded as rows | Only numbers in equal steps resembled names | The line is refused if it [starts with a label](csv-rows-with-round-numbers-were-refused.md), and its numbers rise, unlike those of most rows, and are three percentiles, four round ones or powers of two, or any six |
| `Leeds,City` above `Otley,Town`, and `Al,Address` above `Bo,Phone`, were taken for headers | One usual name was conclusive | It is not if most values below it are usual names too, except in a column of kinds such as `Type` |

**What remains.** `Depot,17,23,42` has the form of `Alice,17,23,42`, and `Leeds,City` above `Otley,Borough` that of `Flavour,City` above `Mint,Rome`. The line `,` is both
a row of NULLs and a spreadsheet's gap. The manual of the previous release gives each the likelier reading, so refusing them would fail programs that load
ordinary files: every file without a header that has a label before its numbers, most files of text, and every sheet with a gap.

**Cost.** A first row that resembles such a header needs `header=false`.

**Test.** `CsvLoadTest.anAmbiguousFileIsRefusedWithItsLineAndCause`. Its three expected failures have the remaining cases.
