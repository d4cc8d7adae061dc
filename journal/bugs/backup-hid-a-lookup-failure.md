# A backup hid a lookup failure

**Found by** the independent history check. One of three workers could not reach the lookup store, and the other two not each other. In 3 of 10 runs, a window query failed after 53 s, or was still retrying after 100 s.

**Cause.** A backup was already running when the primary attempt's lookups failed, so that fault was not recorded. Each retry used the same worker, and its backup the same broken link.

**Fix.** `AttemptRace` records that worker too. Of 12 runs on a quieter machine, 11 then failed within 24 s of their submission, and one after 33 s. That one was not traced.

**Cost.** None was measured.

**Test.** `AttemptRaceTest.theFailureOfARunningBackupDoesNotHideThePrimarysFaultyWorker`.
