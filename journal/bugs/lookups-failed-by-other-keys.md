# Lookups failed for another query's key, or for a sample

Both were known issues, which an independent test of the lookup connectors reproduced.

**An unparsable Redis field failed concurrent queries.** A refused request failed every key group in it, and a group failed every batch
that waited for any of its keys. Such a request is now bisected by group, and a batch whose dependency is refused requests its own keys.

**`NOT IN` with a NULL failed unless one of the first 20,000 outer keys passed the filter.** If the outer table has a NULL key, the query now
looks up all its keys, until the first match. Skipping that after a match in the sample needed a second evaluation of the sample, which may
have other rows. If no outer key has a passing row, only a scan could decide, so that remains `UNSUPPORTED`.

**Cost.** The plan has two more subqueries if the outer table is larger than the sample. Not measured.

**Tests.** `LookupFaultTest.anInvalidRowFailsNoQueryThatSharesItsRequestOrAnotherOfItsKeys` and `RedisQueryTest.anyMatchingKeyDecidesNotInForNull`.
