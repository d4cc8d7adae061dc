# Lookup keys were altered or refused, and NOT IN trusted an estimate

An independent test of the lookup connectors found three faults.

| symptom | cause | fix |
| --- | --- | --- |
| A key that is not UTF-8 got another key's row | `HashDecoder` decoded it to a Java string | It copies the bytes |
| An integer key could not be compared with a `DOUBLE`, a decimal subquery or a constant beyond its type | The planner did not see the key behind a cast or an `OR` | It looks up the only key that can match, and still tests the condition |
| `NULL NOT IN` an empty Redis table dropped the row | The declared `row_count` decided whether the table is empty | The keys of the outer table must show a row, as for a filtered table |

**Cost.** Without a scan, an empty table cannot be told from one that has none of the outer keys. If the query meets a NULL, both are now
`UNSUPPORTED`, although the second had the right result before. So is a key that comes from no single stored table, or can fail.

**Tests.** `HashDecoderTest` and `RedisQueryTest`.
