# A CSV load dropped a first row of lower-case identifiers

**Found by** independent testing of loads (model-run), before a release.

| symptom | cause |
| --- | --- |
| A list of MD5 hashes without a header lost its first value if that began with a letter, as 3 of 8 do. So did `admin` above `john.smith` | A line of identifiers was a header unless half of the rows had that form. That share is the probability of this error |
| The header `Team,2023,Coach,2024` was loaded as a row | Only adjacent numbers counted as a series of names |

**Fix.** At most 1% of the rows may have the form of the header. Years are a series at any distance. A column of amounts, times or hashes
counts like one of numbers, so `Item,Price` above `$4.50` and `email_md5` above hashes need no option.

**Tests.** In `CsvLoadTest`: `anAmbiguousFileIsRefusedWithItsLineAndCause` and `aHeaderIsRecognizedByItsTypesOrItsIdentifiers`.
