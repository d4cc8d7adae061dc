# A long fraction in a Flight parameter rounded stored values

**Found by** independent testing of the clients (model-run).

**Symptom.** Through Arrow's JDBC driver, `SET amount = CASE WHEN id = 1 THEN ? ELSE amount END` with 0.3333333333333333 changed another row
from 12345678901234567.89 to 12345678901234600.

**Cause.** Beside an exact number, a parameter travels as a DOUBLE and is turned back into an exact number. One with more than 15 digits stayed a
DOUBLE, which then became the type of the whole expression.

**Fix.** It becomes a `NUMERIC`. A `DECIMAL` was tried first, but its 16 decimal places made large products overflow. Deciding by the size of
the other operand would miss `CASE WHEN ... THEN ? * quantity ELSE amount END`.

**Cost.** Arithmetic with such a value is decimal, and so slower than with `?::double` (not measured).

**Tests.** `JdbcDriverTest.aLongFractionRoundsNoOtherValue` and `aProductOfLongFractionsDoesNotOverflow`.
