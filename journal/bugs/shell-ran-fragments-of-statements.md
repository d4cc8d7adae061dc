# The shell ran a `DELETE` that was a fragment of a refused statement

**Found by** independent testing of the clients (model-run). A table was emptied by the body of a refused `CREATE PROCEDURE ... BEGIN ATOMIC`,
by a data row after `COPY FROM STDIN`, and after `SELECT 1; \c other`.

**Cause.** The shell had a list of the failures that end a script before its next write, and each test found another one.

**Fix.** The default is reversed. A script writes after a failure only if the failed text parses as one statement that needs no session,
and is not `UNSUPPORTED`.

**Rejected.** Ending after every failure, with an option to continue. The previous release promises that a script continues, and scripts rely on it
to drop a table that may not exist.

**Unchanged.** In `SELECT 1 BEGIN; DELETE ...`, where a semicolon is missing, `BEGIN` is a column alias and nothing fails. PostgreSQL reads it in the same way.

**Cost.** A script with a syntax error or an unsupported write no longer runs its later writes. A failed statement is parsed once more.

**Test.** `ShellTest.aRefusedSettingEndsTheScriptBeforeItsNextWrite`, `aScriptWritesAfterFailedStatementsThatAreSelfContained`.
