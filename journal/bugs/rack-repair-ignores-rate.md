# The repair of racks ignored the repair rate

**Found by** an independent test of racks. The first worker of a second rack received its copies at full speed, without any command.

**Cause.** The repair is a placement change, and the copies of changes had no limit.

**Failed attempt.** The worker slowed the copies. An independent test found that the repair then kept its change open, which blocked
drains and the deletion of files until it ended.

**Fix.** Workers report their `storage.repair_rate`, and the coordinator keeps a token bucket for each. After each
`storage.report_interval`, one change copies the files that the budgets permit, so the repair waits outside any change. It also waits
while its coordinator drains or adds a worker.

**Result.** At 1 MB a second, 17 files of 1 MB had arrived after 20 s. A drain on the other coordinator then took 3.7 s.

**Cost.** Files stay in one rack for longer. The rate is an average: each batch is copied at full speed.

**Tests.** `CommitSafetyTest.theCopiesToASecondRackAreLimitedByTheRepairRate` and `aRackRepairThatWaitsForItsRateDoesNotDelayADrain`.
