# A cast of an array parsed its elements' text

**Found by** independent testing with public bug reports of other systems (model-run). `timestamptz[]` to `date[]` ignored the
session's zone, so a `DELETE` removed a row that did not match. `varchar(3)[]` did not truncate, `numeric[]` to `int[]` failed, and
an element of a `real[]` did not equal itself in `= ANY`.

**Cause.** An array is held as text, and a cast read that text as the target type. That is the scalar cast only from text.

**Fix.** `MAP_ELEMENTS` evaluates an expression for each element, and the binder builds it with the code of the scalar cast. The
expression travels as a JSON literal, because a rewrite would take a nested column for one of the rows. The zone stays an argument
of the call, since materialized views find their dependence on it there. Repeating the rules for zones and lengths in the kernel
was rejected: they would have existed twice.

**Tests.** The casts in `postgres/arrays-and-json.sql`, and `SeriesDifferentialTest.anArrayOfInstantsIsCastInTheZoneOfTheSession`.
