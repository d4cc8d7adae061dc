# The repair of racks ignored the repair rate

**Found by** an independent test of racks. The first worker of a second rack received its copies at full speed, without any command.

**Cause.** The repair is a placement change, and the copies of changes had no limit.

**Fix.** Its requests tell the worker to apply `storage.repair_rate`. One repair gives a worker about 1 GB, because a slow copy of all
files could exceed the timeout of its request and would then be discarded.

**Cost.** Files stay in one rack for longer; not measured. A worker of the previous release ignores the limit.

**Test.** `CommitSafetyTest.theCopiesToASecondRackAreLimitedByTheRepairRate`. The batch size has no test.

**Undone.** An independent test found that the slower repair keeps its change open, which blocks drains and the deletion of files until it ends. That is
worse than the unlimited copies, so the test is now an expected failure. Each batch would need a change of its own.
