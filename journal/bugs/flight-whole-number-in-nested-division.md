# Flight JDBC numbers changed across functions and derived tables

An independent test of the clients found that `abs(quantity - ?) / 2` truncated with `setDouble(2.0)`. The search for
[ambiguous whole numbers](ambiguous-client-values.md) stopped at functions, aggregates and columns.

A statement with a division of integers is now described again with a decimal for each exact parameter. If it then has fewer
such divisions, a whole number needs a cast. No answer is right without one, because `setInt(2)` arrives in the same bytes.
That costs up to 32 more plannings at preparation (not measured); more parameters are probed in groups, which can refuse a neighbor too.

The same test suspected that `extract(month FROM d) = ?` matched January with 1.5. That was reproduced only for the column of a
derived table, which was described as `BIGINT`; it is now a `DOUBLE`. `JdbcDriverTest` shows both bugs.
