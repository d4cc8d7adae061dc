# With pg_temp first in the search path, a new table was permanent

**Found by** independent testing of the clients (model-run): after `SET search_path = pg_temp, public`, `CREATE TABLE` created a table
in `public`, unless the session already had a temporary one.

**Cause.** The temporary schema exists only from its first relation on, so the search skipped it.

**Fix.** It counts as existing when a new name is resolved, and a session with such a path reserves its name before a `CREATE`.

**Cost.** One more split of the path for each `CREATE`.

**Test.** The last section of `postgres/writes.sql`, in `WriteDifferentialTest`.
