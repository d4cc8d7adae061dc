# A wide row starved behind slow PostgreSQL readers

**Found by** an independent test of the [previous fix](postgres-slow-readers-evicted.md). Beside two clients that read rows of 10 MB at 1 MB/s, a row of 32 MB
was not sent within 60 s.

**Cause.** A session polled the fair semaphore, and lost its position in the queue at each timeout, so smaller requests overtook it.

**Fix.** Sessions wait in the order of their arrival, which lasts across polls. A lease is also returned when reading or encoding its row fails.

**Cost.** Other wide rows wait behind a large one until the slow readers have finished their current rows.

**Test.** `SendLimiterTest`.
