# A change ignored a worker that no commit had recorded

**Found by** an independent test of table changes. While a worker restarted, a cluster's first `add --on-workers` omitted its
files, and its first table got one replica.

**Cause.** Only a table commit recorded workers, and only those connected at that moment.

**Fix.** A coordinator commits the id of each worker that joins, and the worker becomes healthy only after that. The begin of
a change also records every worker that has reported to its coordinator or is a voter.

**Cost.** One commit for each batch of joining workers; not measured. A new worker needs a quorum to become healthy. A worker
that joined once and was then discarded must be drained before `--on-workers` works again.

**Tests.** `CommitSafetyTest.theFirstChangeKnowsAnAbsentWorker` and `aWorkerThatJoinedAfterTheLastChangeIsKnownToALaterCoordinator`.
