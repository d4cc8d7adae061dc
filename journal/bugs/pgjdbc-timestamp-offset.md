# pgjdbc's timestamps were shifted by the JVM's offset

An independent test of the clients paged with `(sold_at, id) > (?, ?)` from New York, and skipped rows. The driver sends an untyped
text with its offset, which PostgreSQL ignores for a `timestamp`.

The parameter's type was derived from a list of operator names. In any other context the text reached the planner, which applies
the offset of a literal. In the simple query mode every value is such a literal. Conversely, `timestamptz` was recognized from the
tokens after the parameter, so `($1)::timestamptz` and `least(now(), $1)` lost their offset.

The binder now reports the type wherever it converts a parameter, and whether it is an instant. `InlinedValues` turns pgjdbc's
inlined values back into parameters; other literals keep their documented meaning. Text is parsed by the cast, so it rounds alike.

An inlined value costs one more planning (not measured). `ParameterDifferentialTest` shows the bug.
