package dev.zaffre.consensus;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Knows the state of a node's own {@link Branch}, and records the nodes of its cluster that are on others. */
final class BranchTracker {
    private static final Logger LOGGER = LoggerFactory.getLogger(BranchTracker.class);

    /** A group counts as working for this long after its last leader, which covers an election. */
    private static final Duration QUORUM_TIMEOUT = Lease.DURATION;

    private static final Duration CONTACT_TIMEOUT = Duration.ofSeconds(5);

    /**
     * A node on another branch, or without one if it has an earlier stored format.
     *
     * @param hasAllCommits whether it has every commit of this branch
     * @param blocksStatements whether its commits may be later than those of this branch
     */
    private record DivergedNode(
            Member member,
            @Nullable Branch branch,
            boolean hasOwnCommits,
            boolean hasAllCommits,
            boolean blocksStatements,
            long contactNanos) {
        boolean isInGroup(long fingerprint) {
            return branch != null && branch.group().computeFingerprint() == fingerprint;
        }
    }

    private final Environment environment;
    private final PeerDirectory peers;
    private final Map<String, DivergedNode> divergedNodesById = new ConcurrentSkipListMap<>();
    private @Nullable Long quorumNanos;
    private boolean isProven;
    private long committedRevisionNumber;

    BranchTracker(Environment environment, PeerDirectory peers) {
        this.environment = environment;
        this.peers = peers;
    }

    Branch createBranch(VoterGroup group, CatalogVersion lastVersion) {
        boolean hasQuorum = quorumNanos != null && environment.getNanos() - quorumNanos < QUORUM_TIMEOUT.toNanos();
        Branch.Quorum pastQuorum = isProven ? Branch.Quorum.EARLIER : Branch.Quorum.NEVER;
        return new Branch(
                group,
                lastVersion.revision(),
                Math.max(committedRevisionNumber, lastVersion.committedRevisionNumber()),
                hasQuorum ? Branch.Quorum.NOW : pastQuorum);
    }

    /** Thread-safe. */
    Set<String> listDivergedIds() {
        return divergedNodesById.keySet();
    }

    /** Returns the nodes that have every commit of this branch, and later ones that stop its statements. Thread-safe. */
    List<String> listLaterIds() {
        return List.copyOf(Maps.filterValues(divergedNodesById, node -> node.hasAllCommits() && node.blocksStatements())
                .keySet());
    }

    /** Returns whether a diverged node may have confirmed commits that follow those of this branch. Thread-safe. */
    boolean blocksStatements() {
        return !divergedNodesById.isEmpty()
                && divergedNodesById.values().stream().anyMatch(DivergedNode::blocksStatements);
    }

    /** Returns whether another node has a successor of {@code group}, which is that of a copy if the group still works. */
    boolean hasSuccessorOf(VoterGroup group) {
        return divergedNodesById.values().stream()
                .anyMatch(node -> node.branch() != null
                        && node.branch()
                                .findAncestor(group.computeFingerprint())
                                .isPresent());
    }

    boolean hasDivergedCommits() {
        return divergedNodesById.values().stream().anyMatch(DivergedNode::hasOwnCommits);
    }

    /** Takes the status of a node of the same group. */
    void recordStatus(String nodeId, NodeStatus status) {
        divergedNodesById.remove(nodeId);
        committedRevisionNumber = Math.max(committedRevisionNumber, status.committedRevisionNumber());
        if (status.hasLeader()) {
            quorumNanos = environment.getNanos();
            isProven = true;
        }
    }

    void enterBranch(Branch next) {
        isProven = next.isProven();
        committedRevisionNumber = next.committedRevisionNumber();
        quorumNanos = null;
        long fingerprint = next.group().computeFingerprint();
        divergedNodesById.values().removeIf(node -> node.isInGroup(fingerprint));
    }

    void removeSilentNodes() {
        divergedNodesById
                .values()
                .removeIf(node -> environment.getNanos() - node.contactNanos() > CONTACT_TIMEOUT.toNanos());
    }

    /** Returns {@code sender}, which is on {@code other}, and the further nodes in that group that have its commits. */
    Set<String> listHolderIds(Member sender, Branch other) {
        long fingerprint = other.group().computeFingerprint();
        Set<String> ids = new HashSet<>(Set.of(sender.id()));
        divergedNodesById.forEach((id, node) -> {
            if (node.isInGroup(fingerprint)
                    && requireNonNull(node.branch()).lastRevision().number()
                            >= other.lastRevision().number()) {
                ids.add(id);
            }
        });
        return ids;
    }

    /**
     * Records a node that stays on {@code other}. Its own commits stop this branch, unless they exist only on the disk of a
     * node that this process has seen with another disk: then this branch ran while that disk was elsewhere, so it is a copy.
     */
    void recordDivergedNode(Member member, @Nullable Branch other, boolean hasOwnCommits, boolean hasAllCommits) {
        boolean isCopy = (other == null || !other.isProven()) && peers.hasBeenInGroup(member.id());
        DivergedNode previous = divergedNodesById.put(
                member.id(),
                new DivergedNode(
                        member, other, hasOwnCommits, hasAllCommits, hasOwnCommits && !isCopy, environment.getNanos()));
        if (hasOwnCommits && (previous == null || !previous.member().equals(member))) {
            LOGGER.warn("Not adopting the catalog of {}, which has diverged through a recovery or a copy", member.id());
        }
    }
}
