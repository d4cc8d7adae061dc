# A terminated command undid a later one that changed no row

**Found by** an independent test of the operator's tools.

**Symptom.** A `table replace` or `table drop` was killed while a partition held its commit. A `table replace` with the stored files then succeeded
on another coordinator. When the partition ended, the first command took effect. The repeat of an append was undone in the same way.

**Cause.** A commit [probes its client](terminated-command-commits-later.md) again only after a conflict, which is a change of the table's blob ids.
An identical replacement had the same ids, and a repeat committed nothing.

**Fix.** The header of each manifest that a table change commits has a random nonce, and a repeat commits the manifest that it has read.
If that commit conflicts, the other one has the same effect, so it is not retried. The table's version stays the same.

**Cost.** The header has one more field, which earlier releases do not know. A repeat stores one header on the voters, and can make a concurrent
change of that table retry its commit; not measured.

**Test.** `TerminatedCommandTest`. The partition was repeated once on separate processes.
