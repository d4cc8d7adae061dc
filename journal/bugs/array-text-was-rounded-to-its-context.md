# The text of an array was rounded to the scale of its context

**Found by** independent testing of the clients (model-run): `VALUES ($1, $1)` into `numeric(5,1)[]` and `numeric(9,4)[]` stored
`{1.2345}` as `{1.2000}` in the second column. For the same reason, a stored `{1.2}` equalled `'{1.24}'`.

**Cause.** `Coercions.adapt` kept the digits of a scalar's text, but parsed an array's with the scale of the other operand.

**Fix.** It widens the element type to hold every number of the text. Only casts and assignments round.

**Cost.** The text is split once more during planning; not measured.

**Test.** `DeclaredTypeDifferentialTest.theTextOfAnArrayIsNotRoundedToTheScaleOfItsContext`.
