package dev.zaffre.catalog;

import java.util.List;

/**
 * One Raft group. Its voters are fixed: a change of the voters is its final log entry, and the state at that entry is the
 * {@code initialState} of its successor.
 */
public record VoterGroup(GroupId id, List<Member> voters, LogState initialState) {
    /** Keeps the generations of a new era above those of the commits that it may lack. */
    private static final long GENERATION_GAP = 1_000_000_000;

    /** Returns the first group of a cluster, which is provisional if {@code version} is empty. */
    public static VoterGroup createFirst(long clusterId, long historyId, List<Member> voters, CatalogVersion version) {
        return new VoterGroup(
                new GroupId(clusterId, Long.signum(version.generation()), historyId, 0), voters, LogState.of(version));
    }

    /** Returns a group without leases that supersedes this one and all its successors, without their consent. */
    public VoterGroup createNextEra(long historyId, List<Member> nextVoters, CatalogVersion version) {
        return new VoterGroup(
                new GroupId(id.clusterId(), id.era() + 1, historyId, 0),
                nextVoters,
                LogState.of(new CatalogVersion(version.generation() + GENERATION_GAP, version.value())));
    }

    VoterGroup createSuccessor(LogState finalState) {
        long era = Math.max(id.era(), Long.signum(finalState.version().generation()));
        return new VoterGroup(
                new GroupId(id.clusterId(), era, id.historyId(), id.epoch() + 1),
                finalState.nextVoters(),
                finalState.withNextVoters(List.of()));
    }

    public List<String> listVoterIds() {
        return voters.stream().map(Member::id).toList();
    }

    /** Returns whether any {@code voterCount} voters include a member of every majority. */
    public boolean intersectsEveryQuorum(long voterCount) {
        return 2 * voterCount >= voters.size();
    }
}
