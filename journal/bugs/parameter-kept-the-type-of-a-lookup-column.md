# A prepared statement kept the former type of a lookup column

**Found by** independent testing of the clients (model-run), as a lead that was then reproduced through the PostgreSQL protocol.

**Symptom.** The simulator restarted with a `DOUBLE` column in place of a `BIGINT`. A prepared statement still took an integer for it, so a driver that truncates
1.5 matched the row with 1.0.

**Cause.** A statement described its parameters again only after a change of the stored tables. The plan cache was right, because it compares the tables that a plan has read.

**Fix.** The lookup tables are part of the `BindingContext`.

**Test.** `LookupParameterTest`.
