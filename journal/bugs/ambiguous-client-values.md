# Documented wrong values of Flight JDBC and CSV

An independent test of the clients confirmed the wrong values that the manual listed as limits.

`quantity / ?` truncated with `setDouble(2.0)`, because a whole `DOUBLE` was restored to an integer. The driver sends `setInt(2)` in the
same bytes, so a whole number in a division of integers now needs a cast. `id % 10 = ?` suggested `BIGINT`, for which the driver
truncates 2.5; an expression of small numbers now suggests `DOUBLE`. One-column CSV wrote both NULL and the empty string as `""`;
a NULL string is now an empty line, as in PostgreSQL, which some readers skip by default. `JdbcDriverTest` and `PageFormatTest` show these.

Three remain in Arrow's driver 19.0.0, the latest, and `JdbcDriverTest` expects them to fail. From the bytecode of its converters:

- `setTimestamp` reaches them as a `Long` of milliseconds, so no declared type gets the microseconds.
- Integer and float types take any `Number` through `longValue` or `doubleValue`, and a decimal takes only a `BigDecimal`. Beside a
  column of large or unknown keys, a fraction must be truncated or a key rounded.
- `getTimestamp` applies the JVM's offset to a timestamp without a zone. The server does not learn that offset. Declaring a zone
  was tried with a JVM in New York and does not help: for 02:00, `getTimestamp` and `getObject` gave 07:00 with the zone `UTC`, and
  21:00 of the previous day with `America/New_York`.
