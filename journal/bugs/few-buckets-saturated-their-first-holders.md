# A view with 16 buckets saturated 16 of 300 workers

**Found by** the test on 300 machines; the design review (model-run) named the cause.

**How it showed.** Of 200 dashboards a second, 145 to 160 completed. The busiest worker of D2 was 7% idle and the median worker 62%, and every D3 waited for the former.

**Cause.** A bucket was always read on its first holder. Consecutive buckets also started at consecutive workers, so their replicas were on nearly the same 16.

**Fix.** `BucketPlacement` spaces few buckets around the ring, and `BucketRotation` gives each scan the next holder. Among 64 local workers, the busiest one sent 1.3 messages for each D2 instead of 4.5.
[Slow workers and uneven readers](../slow-workers.md#few-buckets) has the design.

**Cost.** Three workers cache each such bucket. A table that already exists keeps its placement, and gains little.

**Test.** `BucketRotationTest` and `BucketExecutionTest.theScansOfFewBucketsRotateAmongTheirHolders`.
