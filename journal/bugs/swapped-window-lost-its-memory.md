# A swapped window lost its memory to other results

**Found** by an independent test of [the swap of windows](cut-off-worker-held-a-window.md) (model-run). A coordinator paused for less than its lease, with three partly read windows. Three results of another coordinator
began to deliver on the same worker meanwhile. After the pause, one of the first three failed with `WORKER_LOST`, in both of two runs.

**Cause.** The swap frees memory that the attempt needs again. Results that deliver rows cannot be preempted, so its reservation failed, and the attempt could not be repeated.

**Fix.** The blocks stay on disk until they fit again, with a margin for the batches of the other results.

**Cost.** Such a result waits for the clients of those results.

**Test.** `SwappedMemoryTest`.
