# A Flight statement kept an integer parameter after its column became a decimal

**Found by** independent testing of the clients (model-run). The JDBC driver sent 1.75 as 1, so a `DELETE` removed another row.

**Cause.** The coordinator keeps no state for a prepared statement, and did not know that the integer was its own suggestion.

**Fix.** A suggested integer field has metadata, which the driver returns. Binding it is `INVALID_VALUE` if the parameter is no longer
an integer. A change between the binding and the execution is not noticed.

**Cost.** Binding such a field describes the statement once more; this was not timed.

**Test.** `PreparedStatementChangeTest.flightRefusesAValueThatWasTruncatedForAFormerType`.
