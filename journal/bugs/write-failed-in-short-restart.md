# Writes failed at once in a restart that a query survives

**Found by** independent testing of the core under faults (model-run).

**Symptom.** While two of three workers restarted, a `SELECT` waited and succeeded. A `DELETE` and a `COMMIT` failed with `DATA_UNAVAILABLE` within 0.3 s.

**Cause.** The choice of a file's reader, the count of receivers and the check of a commit's files each threw at once.

**Fix.** All three wait in `OutageWait`, until 12 s after the worker's loss. A first version took a query's 16 s, which is beyond the 15 s in which changes must resume.

**Cost.** A write or load that cannot succeed gets its error up to 12 s later. A commit that waits holds its table's lock on that coordinator.

**Test.** `WriteOutageTest`.
