# Overload alone failed queries that waited for an image

The first minute of a soak, with ten cold JVMs on four cores, failed six dashboards with "Worker worker-5 is not available" although no worker
had been lost.

Overloaded workers are briefly suspected all the time. A build that gets its permit while its builder is suspected ends, so that another
builder can be chosen. The queries that had waited for it counted their whole wait as an outage, and failed after four such builds. That wait no
longer counts. A query still fails after 19 s in which the responsive workers do not suffice.

I took the cause from the log and the code. `RetryPolicyTest.buildersThatAreSuspectedWhileTheirBuildsWaitFailOnlyAStageThatCannotRun` shows it.
