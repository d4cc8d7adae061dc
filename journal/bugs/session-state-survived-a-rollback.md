# A rollback did not undo a cursor or `DISCARD TEMP`, and a shutdown refused `COMMIT`

**Found by** independent testing of the clients (model-run).

| symptom | cause | fix |
| --- | --- | --- |
| A cursor that was declared after a savepoint returned rolled-back rows | `ROLLBACK TO` closed no portal | A savepoint has the number of the last open cursor, and the later ones are closed |
| After `DISCARD TEMP; SELECT 1 / 0`, a name denoted the permanent table | The schema was released at once | It is hidden at once, and released or restored when the transaction ends |
| A coordinator waited for an open transaction after SIGTERM, but its `COMMIT` was `BUSY` | Every statement is a new query | Statements that follow uncommitted writes are admitted |

**Tests.** `SessionStateTest`, and `SessionLimitsTest.aTransactionWithWritesCommitsDuringAShutdown`.
