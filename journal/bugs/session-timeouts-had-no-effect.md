# Two timeout settings had no effect

**Found by** a review of the documented limits (model-run).

**Symptom.** `SET idle_in_transaction_session_timeout` and `SET lock_timeout` were accepted with any unit, and did nothing.

**Fix.** The first starts when a response within a transaction has been sent, and closes the connection with `25P03`. The second limits each wait for another write's reservation, with `55P03`; waits among ordinary inserts do not count, as they do not in PostgreSQL. All three timeouts share PostgreSQL's units, and refuse others. A failed transaction without a savepoint also releases its files at once.

**Cost.** One timer for each idle transaction that has the setting.

**Tests.** `WriteContentionTest.idleTransactionEndsAfterItsTimeout` and `TableReservationsTest.theLockTimeoutEndsTheWait`.
