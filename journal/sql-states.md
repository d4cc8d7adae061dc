# SQLSTATEs

**Problem.** An error that crossed the network had only its code and its message, so nine patterns derived the SQLSTATE from the text. An unknown column named
`"Syntax error"` was `42601`, and any rewording of a message could change a state unnoticed. For the same reason the binder could not tell a size limit from
any other `INVALID_SQL`, and bound every invalid statement with a `WITH` query twice.

| option | outcome |
| --- | --- |
| More values of `ErrorCode` | They are HTTP's public codes, and a node of version 11 refuses an unknown constant. Not built |
| A subclass for each state | It does not survive a message. Three states had one |
| **A field of `ZaffreException`** | Chosen. It defaults by the code, and an error inherits it from a cause with the same code |

The three messages that carry errors have it as an ignorable string, so that neither an earlier nor a later release refuses one. `RAISE` takes it as a third
argument, which version 11 does not read, and the text of `CATCH_ERROR` ends with it.

**Cost.** During a rolling upgrade, an error from a node of version 11 has the general state of its code: `22003` for a division by zero, and `22000` for a
violated `NOT NULL` or length. The patterns were not kept for that period.

The planner's size limits are now `54001`, as in PostgreSQL, and only they make the binder store large `WITH` queries.
