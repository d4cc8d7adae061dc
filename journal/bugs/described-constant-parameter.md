# `date_trunc(?, t)` failed after several executions

An independent test of the clients saw this with pgjdbc, which describes a statement with an untyped parameter once it names it.
A description binds NULL to each parameter, and the unit had to be a string constant.

A described parameter now stands for a sample text as a date or time field, a time zone, the format of `to_char` and an argument
of the `regexp_` functions. Other constants, such as the unit of `date_add`, which decides the result's type, still cannot be
described. No cost is expected (not measured). `ParameterDifferentialTest` shows the bug.
