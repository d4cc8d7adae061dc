# A REAL matched decimal array elements that it does not equal

An independent test of the clients found that `ratio = ANY(%s)` with psycopg matched more rows than in PostgreSQL. It was
reproduced with a list of decimals; floats were right.

`= ANY` of an array is rewritten as `IN`, which rounds several constants to `REAL`, whereas `=` widens the `REAL`. The parser now
marks a list that stands for an array, and the binder widens its operand. The cost was not measured. `ParameterDifferentialTest` shows the bug.
