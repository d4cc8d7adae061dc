# A list of UUIDs matched no text

**Found by** an independent test of the clients: `uuid_text = ANY(%s::text[])` matched no row with psycopg, and `uuid_column IN (SELECT %s)` was a type error.

**Cause.** psycopg sends a UUID without hyphens, which became a string unchanged. The type error was first put down to that too, but
arose because a subquery's column of strings is text.

**Fix.** A `uuid` parameter gets its canonical text, and a subquery's constant string converts to the UUID that it is compared with. Cost not measured.

**Tests.** `ParameterDifferentialTest.aUuidWithoutHyphensHasItsCanonicalText` and `arraysAndUuidsMatchInBothQueryModes`.
