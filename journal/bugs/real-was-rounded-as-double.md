# `to_char` rounded a `REAL` as the `DOUBLE` of its text

**Found by** independent testing of the change (model-run). `to_char(0.615::real, '0.99')` was 0.61, and is 0.62 in PostgreSQL.

**Cause.** The function gets the number's shortest text, and parsed it as a `DOUBLE`, which can lie on the other side of a tie.

**Fix.** The call names the number's type.

**Test.** `postgres/queries.sql`.
