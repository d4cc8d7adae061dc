# Values that were changed or refused on input

**Found by** independent testing of the clients (model-run).

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A CSV append stored `NULL` in a `bytea` column as three bytes, and refused it for a `uuid`, a `time`, an array or JSON | Every type with the layout of a string counted as text | The words are NULL in those types. `NULL`, `null` and `None` are refused for `bytea`, because a CSV result can have them as Base64 | `ColumnTypeResolverTest` |
| An append refused an exported offset such as `-04:56:02`, and a timestamp after the year 9999 | The patterns lacked those forms | They have them | `ColumnTypeResolverTest.anExportedTimestampOfAnyYearIsLoaded` |
| The JSON escape of an unpaired surrogate became `?` | Encoding as UTF-8 replaced it | Decoding the string or key fails, as in PostgreSQL | `DeclaredTypeDifferentialTest.aValueThatItsTypeCannotHoldIsRefused` |
| The `float8` parameter `1e400` was Infinity | Java's parser does not report an overflow | It is `22003` | The same |
| A Flight decimal with a negative scale was rounded to a `DOUBLE` | It counted as a number with an exponent | It gets the scale 0 | `ParameterReaderTest` |

**Cost.** One more pass over each decoded JSON string; not measured.
