# The coordinator's heap seemed to grow in the soak

**Found by** the soak run of the feature audit (model-run): the live heap rose from 53 to 99 MB in 45 minutes.

**Result.** Two further soaks with class histograms found no unbounded growth on the coordinator, so nothing was changed there. [The worker's](deleted-files-stayed-cached.md) was real.

| load | live heap of the coordinator | what grew |
| --- | --- | --- |
| 20 minutes: 22,800 distinct queries, 3,500 changes, no faults | 55, 59, 60, 62 and 66 MB | The 10,000 deleted queries, view summaries (up to 100,000), shared images (up to 4,096), and the results that the script left open |
| 12 minutes of `bench faults` | 67, 99 and 66 MB | Decoded manifest entries and the plan cache, which have limits and soft references |

Without class unloading, metaspace stayed at 63 MB on the coordinator and 45 MB on a worker during the first load. The code cache fell from 122 to 76 MB and from 75 to 50 MB. No run was as long as the original one.
