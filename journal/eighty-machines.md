# Before and after, on 80 machines

The [question](time-breakdown.md#the-question-for-80-machines) was whether the changes after [the run on 300 machines](time-on-300-machines.md) help on real links. Eighty workers of one core and 4 GB had 8M sales a day each, three replicas,
five views and live profiles. There were 5 dashboards a second, and 1/60 of the other rates. The machines were held for 65 minutes, or 112 core-hours. Every figure is one run, and the hosts withheld up to 31% of a coordinator's CPU.

| run | `922f5f97` | `2e3d2002` |
| --- | --- | --- |
| First 150 s after a restart of all nodes: dashboards p50, ms; timed out | 285; 1 of 750 | 188; **9 of 750** |
| The dashboards' p99 of 10 s stays under 2.2 s from | second 50 | second 30 |
| The analysts' first page p50, s; the longest of a fast export | 36; 120 | 21; 52 |
| Then `steady`: dashboards p50 / p99, ms | 161 / 603 | 113 / 417 |
| D1, D2, D3 and D4, p50 in ms | 79, 203, 287, 132 | 59, 105, 187, 117 |
| Analysts' first page p50 / p99, s | 5.1 / 76 refused | 1.9 / 6.8 |
| Dashboards alone, 100 a second: p50 / p99, ms | 223 / 8,371 | 82 / 358 |
| Beside a day's load: dashboards p50 / p99, ms | 180 / 826 | 86 / 403 |
| Analysts' first page p50 / p99, s | 9.0 / 14 refused | 4.1 / 15 |
| The load's time, s; workers that ran out of memory | 363; 4 | 276; 0 |

Without any stored image or derived file, `922f5f97` failed 80 of its first 900 dashboards, and D3's p50 was 1.7 s. The intermediate build `115774d6` failed or refused 63, all D2 and D4, and D3's p50 was 0.26 s.

**What confounds it.** The builds ran one after the other, with all changes together, so the gain of each is only in its own entry. D2's view was created again by the new build, which its spreading needs.
The third day's load never started, because one probe was late. That was noticed only afterwards, so the mixes asked for three days of which two existed, and **no answer could be checked** against the oracle.
The old build's load left its day uncovered, which the new one aggregated during its first two runs. Its own load ran beside a mix of four days.

## What stands in the way

| target | measured cause |
| --- | --- |
| Dashboards' p99 within twice the limit | The last worker. At 100 a second, a typical D3 ends on half, 90% and the last of its workers at 84, 110 and 172 ms, against a limit of 34 ms. Its p99 is 3.4 times its limit. The last worker lacked its core in 48% of those, and in 88% of the slowest; it waited for its barrier in 26% |
| 30 s after a restart | The timed-out D3 waited for a bucket whose three holders all had no core to spare for 30 s, so no backup helped. Probably they were still warming up and restoring images. The optimizing compiler takes a quarter of a cold worker's CPU time |
| A first start | D2 and D4 wait up to 55 s for an image of `product`, although each needs a few of its rows |
| Analysts within 3 s | An A1 of 12 ms of CPU for each worker ends at 0.35, 0.6 and 1.2 s. Thirty arrive at once in this mix, and the slowest core needs the longest for them |
