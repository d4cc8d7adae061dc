# The Java client's whole BigDecimal divided as an integer

An independent test of the clients found that `sum(quantity) / ?` with `new BigDecimal("100")` gave 1 instead of 1.5. The client
sent the JSON number `100`, which the server reads as an `INTEGER`.

Typed values now include `DECIMAL`, and the client sends a whole `BigDecimal` as one. `LIMIT ?` accepts it, as PostgreSQL does. The cost is an
upgrade step for programs that pass a `BigDecimal` where SQL needs an integer. `ResultReaderTest.aWholeBigDecimalDividesAsADecimal` shows the bug.
