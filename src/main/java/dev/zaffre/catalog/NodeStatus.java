package dev.zaffre.catalog;

/**
 * What each message tells about its sender's part in its group.
 *
 * @param fingerprint see {@link VoterGroup#computeFingerprint}
 * @param hasLeader whether the sender is a voter that knows a leader
 * @param isGroupContested see {@link BranchTracker#isGroupContested}
 */
record NodeStatus(long fingerprint, boolean hasLeader, boolean isGroupContested, long committedGeneration) {}
