# An append widened a column that another had just declared

**Found by** independent testing of the loads (model-run), as a lead that was then reproduced with two commands.

**Symptom.** During an append of 30 million DOUBLEs to an inferred `REAL` column, another appended `19.99` from CSV. Both exited with 0, and the value read
19.989999771118164. One after the other, either order keeps it.

**Cause.** The commit compared only the columns' types with those that the append had planned with. The second append had declared the column and kept its type.

**Fix.** An append starts again if the table's constraints have changed, which include its declared types, or if a column that it retypes has got its first values.

**Cost.** Such an append converts its files again.

**Test.** `S3LoadTest.anAppendRetypesNoColumnThatAnotherHasFilledMeanwhile`.
