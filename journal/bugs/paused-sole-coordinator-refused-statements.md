# A sole coordinator refused statements after a pause

**Cause.** After a pause of 10 s, another process may have taken its id, so it renews its lease first. The statements that had queued in its sockets got `BUSY`, although their clients had no other coordinator.

**Fix.** For 8 s after such a pause, a statement waits for the renewal. With several coordinators it is still refused at once, because another can answer.

**Test.** `ProcessFaultIT`.
