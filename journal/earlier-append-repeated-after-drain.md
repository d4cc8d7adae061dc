# An append of an earlier release is stored again after a drain

An independent test of the operator's tools ran an `--on-workers` append without `--request-id` on `72eaf68`, upgraded, drained a worker,
and repeated the command. The rows of the remaining workers were stored again, in both of two runs. The repetition is recognized before
the drain, and for appends of later releases.

The tags of `72eaf68` do not record their source files, so `AppendIdentity.computeOverlap` finds no overlap with a subset of the files.
The bug is open and has no test. No fix was tried.
