# A cold cluster admitted queries that then timed out

The benchmark on [100 machines](../hundred-machines.md#cold-start) showed dashboards that were admitted and then waited for over 60 s. It
reproduces on one machine, with all three workers pinned to one core by `taskset -apc`:

```sh
bin/zaffre cluster start --data /tmp/retail --state-dir /tmp/zaffre --workers 3 --lookup-table customer_profile:customer_id \
    --set node.cpu_count=1 --set node.memory=1GB --set node.warm_up=0s
bin/zaffre bench steady --state-dir /tmp/zaffre --warm-up 0s --duration 50s --timeout 60s --client-scale 0.05 \
    --dashboard-rate 350 --check-interval 0
```

Admission refused queries only once the oldest had waited a minute, which is the client's timeout, and a growing backlog delays the newest query
longer than the oldest. It now extrapolates the wait from the queue's length and rate, and allows an interactive query a quarter of the limit.

| one run each, `small` preset | completed | refused | admitted and timed out |
| --- | --- | --- | --- |
| Before | 4,720 | 12,375 | 405 |
| After | 3,064 | 14,436 | 0 |

So more queries are refused. It was not repeated on 100 machines.
`AdmissionQueueTest.aGrowingBacklogIsExpectedToDelayANewQueryLongerThanTheOldestOne` shows the estimate.
