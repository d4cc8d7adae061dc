# pgjdbc's offset still applied in nested expressions

An independent test of the [first fix](pgjdbc-timestamp-offset.md) found these from New York. That fix had caused the first three.

| symptom | cause | fix |
| --- | --- | --- |
| `sold_at < coalesce(?, now())` was 5 hours late | The value is an instant. PostgreSQL converts the column from the session's zone, but sessions here are in UTC | The offset is ignored if the value reaches a comparison with a column |
| In the simple mode, `? BETWEEN sale_date AND sold_at` lost the time | The value had one type, `DATE` | It stays untyped, without its offset |
| In the simple mode, `GROUP BY ? < sold_at` did not match the select list | The preceding tokens differed, so the values became two parameters | An invalid statement is tried again with equal values merged |
| `coalesce(?, '2020-01-01')::timestamp`, or the cast of a derived table's column, was shifted | The parameter is text, whose cast applies an offset | The offset is ignored if the value reaches such a cast |

`LocalTimeParameters` follows the value. It records each call's operands, because constant folding removes the NULL that stands
for a described parameter. Describing the text as a timestamp was rejected: `nullif(?, '')::timestamp` failed in just that way.
A statement that both casts such a text and returns it returns it without the offset.

An invalid statement with inlined values is planned twice (not measured). `ParameterDifferentialTest` shows the bugs.
