# `[[:print:]]` and `[[:graph:]]` knew only ASCII

**Found by** an independent comparison of queries with PostgreSQL. Removing unprintable characters turned `Zürich` into `Zrich`.

**Cause.** `UnicodeClasses` replaced only the classes of letters and spaces.

**Fix.** It replaces these two as well, and they count towards the limit of Unicode classes.

**Test.** `postgres/scopes-and-coercions.sql`, under "Printable characters outside ASCII".
