# A resharding of Redis multiplied its gaps

**Found by** independent testing of the lookups (model-run).

**Symptom.** On 36 workers, a resharding counted 470,619 gaps and wrote 80 MB of "Emptying the caches" warnings in 150 s.

**Cause.** A gap leaves a feed without an active parent, so it replays a parent's backlog, which had every gap since the last barrier. It applied and relayed each one, and its followers did the same with those.

**Fix.** A backlog with a gap is replayed as one gap, which invalidates at least as much as its sets. The warning appears at most every 10 s for each table, and the metric counts all gaps.

| 14 workers, 1,020 slots moved in 40 s | gaps | warnings |
| --- | --- | --- |
| Before | 186,744 | 188,217 |
| After | 4,356 | 75 |

**Cost.** None.

**Test.** `UpstreamTest`.
