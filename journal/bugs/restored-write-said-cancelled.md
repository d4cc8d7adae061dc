# A committed write said `CANCELLED` after a restart

**Found by** independent testing of the clients (model-run), as a lead that was then reproduced over HTTP.

**Symptom.** The result of an `INSERT` survived the coordinator's restart. After its deletion, a fetch said `CANCELLED`, which promises that there was no effect.

**Cause.** A restored query always counted as a read.

**Fix.** It counts as a committed write if it has the columns of one and its text starts like one. A new field would have kept the previous release from reading
the result, and the results of that release would lack it.

**Test.** `RestoredWriteTest`.
