# `UPDATE kpi` changed "Kpi" of an earlier schema

Independent testing as a user (model-run) had `public."Kpi"` and `marts.kpi`, with `search_path = public, marts`.

**Cause.** Each schema was searched in any letter case before the next one.

**Fix.** An exact match in any schema of the path wins.

**Cost.** A name without an exact match is looked up in every schema of the path.

**Test.** `column-types.sql` in `WriteDifferentialTest`.
