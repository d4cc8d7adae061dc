# A repeated `pg_cancel_backend` returned true and did nothing

**Found by** independent testing of the clients (model-run).

**Cause.** The PostgreSQL protocol runs such a call as two queries, for the process ids and for the outcomes, and both have the
statement's text. The plan cache was keyed by the text alone, so the first query got the plan of the second.

**Fix.** A cached plan serves only a statement with an equal syntax tree. The key has the tree's hash and the entry the tree itself,
because a replaced tree can be far larger than its text and only entries are softly referenced.

**Cost.** A statement of the PostgreSQL protocol no longer shares a plan with the same text from HTTP or Flight SQL.

**Test.** `QueryPlannerTest.cachedPlanBelongsToItsSyntaxTree`.
