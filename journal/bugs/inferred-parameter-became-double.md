# An inferred PostgreSQL parameter became a DOUBLE

An independent test of the clients found that with asyncpg, `amount * $1 >= 2.1` lost a row and `quantity / $1` did not truncate.
A later one found that an untyped UUID matched nothing from pgjdbc's fifth execution on.

The protocol described the type that Flight SQL suggests, in which `DOUBLE` stands in for every exact number, and it described a UUID as `bytea`.

`ParameterContexts` now records the type to which the binder converts each untyped parameter, and the protocol describes that.
Without a Describe message, only a value that needs a type gets one. asyncpg then sends a `float` as a `numeric` of about 50
digits, which used to become a `DOUBLE` too; `LongNumerics` rounds it so that comparisons keep their outcome.

At first, `extract(...) * $1` and `to_timestamp($1)` were described as integers, as the binder treats them, and asyncpg truncated 1.5.
Choosing among the references to one `$n` by their order in the text failed: the parser merges them, so that `GROUP BY` can match.
The type that loses no digits is chosen instead. Such a long `numeric` costs one more planning (not measured).
`ParameterDifferentialTest` compares types and rows with PostgreSQL.
