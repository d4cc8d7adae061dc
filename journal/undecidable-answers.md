# Answers that no server can get right

Each case here has two situations that need different answers, and in which Zaffre receives the same bytes, though in the last it could [ask for more](#review). Each has a test that is expected to fail.

| case | the other situation | what a refusal would cost |
| --- | --- | --- |
| A Redis replica that is cut off has run `CLUSTER FAILOVER TAKEOVER` | The replica is down. In both, it sends nothing, and every other node sends the old topology | Each lost replica would be an outage of its primary. [That was built](bugs/takeover-during-redis-handshake.md), and failed 3 of 3 lookups with a paused replica |
| Arrow's JDBC driver binds `08:30:00.123456` | It binds `08:30:00.123`. Avatica converts both to milliseconds before the driver sees the parameter's type | Every `setTimestamp` |
| It binds 2.5 for a `BIGINT` parameter | It binds 2. The only other type that takes both, `DOUBLE`, rounds keys from 2^53 on, so Zaffre suggests it wherever the keys are smaller | Every large key |
| It binds a date for a numeric parameter | It binds that day number | Every number, so Zaffre refuses only where a date fits too |
| It shifts a `TIMESTAMP` in `getTimestamp` | The JVM's zone is UTC. No request names the zone | Every result with a timestamp |
| An Iceberg writer stored the next `NNNNN-UUID.metadata.json`, and ended before its commit | It committed. The commit changes only a row in the catalog, and no file | Every directory of a table whose catalog is not a REST catalog. The next commit reuses the number, and the directory is then refused |
| `NULL NOT IN` a Redis table of which no key was found | The table has one key among millions of others. Only reading all keys tells them apart, and the store is never scanned | None: this is refused, as `UNSUPPORTED` |

`JdbcDriverLimitsTest` shows without a server that the driver's inputs become equal, and is the only test of the shifted timestamp. A commit of a coordinator that is
cut off is [in doubt](lease-expiry-notice.md) for the same kind of reason, and says so.

The last case stays refused, although `SCAN` would decide it. The manual promises that the store is never scanned, and operators size a production Redis by
that. The search also runs for every `NOT IN` of a nullable key, whether it meets a NULL or not, so an empty table would cost a pass over all keys of the
store in each such query. The refusal is documented, and names the two spellings that work.

The copy of a file from stored format 3 or 4 could be decided by comparing all rows, and [now is](bugs/copy-of-mostly-deleted-file-loaded-again.md).

## Review

A model that wrote none of these arguments checked them against the code and the tests. It ran no new experiment.

| case | verdict |
| --- | --- |
| The takeover | Holds for a replica that reaches neither Zaffre nor another node. A replica that is only slow differs from a dead one in the end, so there the timeout is a choice between wrong rows and outages |
| Microseconds, and a date for a number | Hold: the driver has lost the difference before it encodes the parameter, whichever type Zaffre suggests |
| 2.5 for a `BIGINT` | Holds for a `BIGINT` parameter. Suggesting `DOUBLE` always, and refusing values from 2^53 on, would give no wrong answer. It would refuse valid lookups by a large key, which work today |
| `getTimestamp` | Holds. Zaffre can recognize the driver, but not its zone, and sends the right value |
| The Iceberg file | Holds: both directories have the same files. Only the catalog differs, and the command was not given one |
| `NULL NOT IN` | **Does not hold.** `SCAN` with the table's prefix decides it, and a small store answers in one page. Never scanning is a policy. The query is refused and not answered wrongly, and a bounded scan would remove the refusal only for small stores |
| The copy of a file from format 3 or 4 | Decidable, and since fixed |
