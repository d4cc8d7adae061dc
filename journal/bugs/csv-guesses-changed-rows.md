# CSV loads dropped a row, loaded a header or swapped columns

**Found by** a model-run review of the defaults, and independent testing with public bug reports (model-run).

| symptom | cause |
| --- | --- |
| The first row `Suriname,Paramaribo` was dropped, and the header `Depot,17,23,42` was loaded | Lists of words and of number patterns decided |
| A row of only NULLs was skipped | It was taken for a spreadsheet's padding |
| `1.234` could load as a fraction, although it meant 1234 | The delimiter decided |
| The later parts of a split file went to other columns than the first | Each file was inferred alone, and one without a header took the table's order |

**Fix.** Each is [refused with the ambiguity](../csv-without-guesses.md).

**Tests.** In `CsvLoadTest`: `anAmbiguousFileIsRefusedWithItsLineAndCause` and `aPartWithoutAHeaderLoadsOnlyIntoTheColumnsOfTheFirstPart`.
