# After SIGTERM, a PostgreSQL cursor failed at its end

**Found by** an independent test of the clients. SQLAlchemy with `yield_per` received every row, and then a connection error.

**Cause.** A query is deleted with its last row. With no open query, the coordinator closed every session without an unanswered message. A `FETCH` has
no end flag, so the client still had to fetch an empty batch, close the cursor and commit.

**Fix.** A session stays open until its cursors are closed and its transaction has ended.

**Cost.** A client that is idle in a transaction, as psycopg is by default after a query, delays the exit until `node.shutdown_timeout`. A shorter wait
would fail the `COMMIT` of a client that takes long to process its last rows.

**Test.** `SessionLimitsTest.shutdownWaitsForTheEndOfACursorAndOfItsTransaction`.
