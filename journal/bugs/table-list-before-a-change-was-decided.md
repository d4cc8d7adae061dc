# `table list` answered before a change in doubt was decided

- **Found by** an independent test of the operator's tools.
- **Symptom:** the voters paused during the commit of `table replace`. `table list`, the documented check, showed the old version. The
  replacement took effect when the voters resumed.
- **Cause:** a sole coordinator listed its tables from its unlimited lease while its own proposal was still in a log.
- **Fix:** `CatalogPublisher` records each change from its proposal until its outcome is known. While there is one, `table list` first
  aborts it through the log, or finds it committed. Reading the log would not suffice, because a delayed proposal could follow the read.
- **Cost:** during a commit, or after one that ended in doubt, `table list` needs a quorum. Queries do not.
- **Not covered:** a change that another coordinator is committing.
- **Test:** `CommitSafetyTest.theTablesAreNotListedWhileAChangeIsUndecided`.
