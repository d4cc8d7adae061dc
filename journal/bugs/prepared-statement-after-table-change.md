# A prepared statement outlived its table

An independent test of the clients replaced a table with its columns in another order. pgjdbc and asyncpg then returned `cost` as
`price`, and 2 for 2.75. After an append of keys above 2^53, a prepared `id = ?` returned the neighboring key's row.

The PostgreSQL protocol compared only the column count and the types of binary columns. Flight SQL decided from the statistics at
preparation that rounding a key was harmless, and never looked again.

Each execution now compares names, types and scales, and infers the parameters' types again if a table has changed. A difference
is the error on which drivers prepare again. A Flight handle marks a value that may have been rounded, and the statement is then
described again after its submission.

A statement with inferred types is planned once more after each table change (not measured). `PreparedStatementChangeTest` shows the bug.
