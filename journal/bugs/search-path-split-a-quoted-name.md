# `search_path` split a quoted name at its comma

**Found by** independent testing (model-run).

**Symptom.** After `SET search_path = "a,b"`, a name without a schema meant the table of the schema `a`.

**Cause.** The parser joined the values without their quotes, and `TableResolver` split the text at every comma. `ViewPlanner` joined the schemas of a view in the same way.

**Fix.** Both quote a name that needs it, and the resolver splits only outside quotes. A string such as `'a, b'` and the startup parameter are still lists.

**Cost.** `SHOW search_path` now has those quotes, as in PostgreSQL.

**Test.** `SearchPathTest`. The path of a view has no test of its own.
