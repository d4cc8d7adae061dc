# Stored invalid UTF-8 merged distinct strings

**Found by** an independent test of upgrades: the bytes 0xE8 and 0xE9, which an earlier release had stored, were both U+FFFD in JSON.
`upper`, regular expressions and even the cast to `bytea` replaced them too. The [refusal at import](values-outside-their-type.md) had
also broken a lookup by a Latin-1 key, and every query on the other columns of such a file.

**Cause.** Only imports validated text. Whatever decoded a string replaced its invalid bytes.

**Fix.** One rule for old and new tables: the bytes are stored exactly, and are refused where they must be characters. `PageCursor`
checks the rows of every protocol, and fails the query with `INVALID_VALUE`. So do the functions that decode or count characters.
The cast to `bytea` keeps the bytes. Partition directories are still refused, because their names cannot be stored exactly.

| rejected | reason |
| --- | --- |
| Escaping the bytes | Every escape is also a valid string, so values would still merge |
| Importing the column as `VARBINARY` | One bad value would change the type of a whole table |
| Checking on the workers, in `OutputOperator` | It also sees the sample of a sort, and rows beyond a limit |

The sample of a sort still replaces such bytes. That only moves partition bounds: 1.6 million random byte strings came back in order.

**Cost.** One more pass over the strings of a result, and over the arguments of those functions. Arrow, CSV and the PostgreSQL protocol
returned the raw bytes as text, and now need the cast. For 3 million strings of 32 bytes on three cores, the median of 15 runs rose from 452 to
488 ms for an Arrow export, and from 91 to 128 ms for a filter on `length(substr(...))`.

**Tests.** `UpgradedValuesTest.storedStringsWithInvalidUtf8StayDistinct`, which now runs queries instead of decoding a scan itself,
`PageFormatTest.invalidUtf8FailsItsQuery` and `ImportValuesTest.aStringWithInvalidUtf8IsImported`.

## Two regressions

**Found by** independent tests of this fix. `id % 10 <> 7 AND upper(s) = 'ABC'` failed for the excluded row, and `ascii(s)` of a 960 KB
value in 20,000 rows took over 25 s instead of 0.5 s.

**Cause.** The optimizer still took `length`, `upper`, `lower` and `LIKE` as infallible, and each function validated its whole argument.

**Fix.** `Scalars.readsCharacters` keeps such a condition behind its guards. Adding them to `canFail` was rejected: it would lose join keys
and refuse lookups by `lower(key)`. Slices, trims, padding, `ascii`, `position` and `LIKE` validate only the characters that they read.

**Cost.** Such a condition is pushed down less often, and `LIKE` with `_` searches row by row; not measured. The first test above covers both.
