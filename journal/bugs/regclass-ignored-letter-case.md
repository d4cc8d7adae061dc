# `'kpi'::regclass` denoted "Kpi" of another schema

Independent testing of the change (model-run) had `public."Kpi"` and `marts.kpi` in the search path. `FROM kpi` read the second, but
`to_regclass` and `has_table_privilege` answered for the first.

**Cause.** `ObjectNames` compared names only in lower case, and [the earlier fix](another-letter-case-hid-an-exact-name.md) had changed only `TableResolver`.

**Fix.** An exact match wins there too.

**Cost.** A second map lookup for each name, if any object has a capital letter.

**Test.** `column-types.sql` in `WriteDifferentialTest`.
