# Each query through asyncpg's pool failed

**Found by** an independent test of the clients, as `Unknown function 'pg_advisory_unlock_all'`.

**Cause.** The pool resets a connection with that function and `UNLISTEN *`. Neither was known.

**Fix.** Both succeed, since a session has no locks or channels to release. There is no cost.

**Test.** `ParameterDifferentialTest.theResetStatementsOfAsyncpgSucceed`.
