# An append that widened a layout's key failed

**Found by** independent testing of the clients (model-run).

**Symptom.** Appending at least `file_rows` fractions to a table with an integer range or partition key failed with `NumberFormatException`.
Nothing changed.

**Cause.** The search for the new files' neighbors parsed their bounds in the column's former type.

**Fix.** It uses the merged type, in which the bounds of all files are valid.

**Test.** `CsvLoadTest.anAppendWidensTheKeyOfALayout`.
