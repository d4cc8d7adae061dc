# Frames of `TIME` wrapped at midnight, and several functions differed from PostgreSQL

**Found by** independent testing of read-only SQL (model-run).

| symptom | cause | fix |
| --- | --- | --- |
| One row at 00:10 emptied the `RANGE` frames of later rows | The bound was `TIME - INTERVAL`, which wraps | The frame compares microseconds since midnight |
| `jsonb_each` of a literal repeated keys | Text was read as `JSON` | A `jsonb_` function reads `JSONB` |
| An array of percentiles of no values was `{NULL,NULL}` | Each fraction was bound alone | It is NULL without a value |
| A series with variable bounds differed after a skipped hour | An element was the start plus a multiple of the step | `TIME_SERIES` adds a step of varying length to the previous element. This replaces the refusal of starts after the 28th |
| Two views with equal text shared their `random()` values in a repeated `WITH` query | A seed belonged to a position in a text | It belongs to the path of view references too |
| `localtime` was an unknown column | It was not a keyword | It is one unless a column has that name, like `user` |
| `'1.5'::jsonb::int` failed, and `j['0']` of an array was NULL | Text was parsed as an integer; a subscript was `->` | The cast rounds; a subscript is a path |
| `array_agg(DISTINCT x)` kept 0 and -0 | Their texts differ | -0 becomes 0 |
| `to_char` gave hour `00` for `24:00`, and rounded a `DOUBLE`'s ties away from zero | The time became a timestamp; the shortest text was rounded | The hour comes from the time; the binary value is rounded |
| `[[:punct:]]` matched only ASCII | Its predicate said so | It matches every graphic character that is no letter or digit |

**Cost.** A series of months, or of days in a zone with clock changes, is computed row by row if its bounds vary, and has at most
10^6 elements.

**Tests.** `postgres/queries.sql`, `postgres/arrays-and-json.sql` and `SeriesDifferentialTest`.
