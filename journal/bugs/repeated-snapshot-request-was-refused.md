# The repeat of a snapshot's append was refused after an upgrade

**Found by** independent testing of upgrades (model-run), before any release. Once `e4b84e15` had appended one file of a Delta table, the repeat
of every later `--request-id` failed with "it had other files". The error advises a new id, which loads the whole snapshot again.

**Cause.** A request records a hash of its files' row hashes. For a file that it skips, that is the one in the history, which depends on the
[key](../source-identity.md) of the release that loaded it. A repeat compared only the current ones. The items for
[the previous release](earlier-release-repeated-snapshot-files.md) also had the new hash, so that release refused its own repeats.

**Fix.** A repeat also compares the hashes in the history and those of the previous release, and the items for that release have its hash.

**Cost.** A repeat looks its files up in the history. The previous release still refuses the repeat of a request that this one has run, if it skipped files.

**Test.** `SourceScannerTest.theRepeatOfARequestHasTheRowHashesThatEitherReleaseRecorded`.
