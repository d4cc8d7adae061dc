# `cluster start` kept two replicas from 16 workers on

**Found by** a review of the documentation (model-run).

**Symptom.** Imported tables had two replicas, where the documentation and `table add` have three.

**Fix.** The option takes its default from `CopySets.getDefaultReplicaCount` too.

**Cost.** Such a cluster stores a third copy at its next start, unless it passes `--replicas 2`.

**Test.** `ClusterArgumentsTest`.
