# Waiting queries outlasted the outage limit in a partition

An independent test of the core submitted 100 queries while two workers were cut off from the other two. After 100 s, 39 had neither rows
nor an error; four queries alone failed after 19 s.

Each query measured the outage by its own failures. The attempts that waited on the broken links held the permits and the memory, so the
others learned of the partition a few at a time, and each rejection reset their timers.

A coordinator now remembers since when each link is broken. A stage that is 15 s old fails, also while it waits, if its next attempt would
exchange rows among workers with a link that has been broken for as long. All 100 queries now fail after 18 to 19 s.

**Cost.** The check does not know which pairs of those workers exchange rows. If no replica can replace either end of a broken link, it can
fail a waiting query whose rows would not have crossed that link.

**Test.** `RetryPolicyTest.aWaitingStageFailsOnlyIfItNeedsALinkThatHasLongBeenBroken` covers the new method, so only the run with processes
was seen failing without it.
