package dev.zaffre.consensus;

import dev.zaffre.consensus.VoterGroup.Ancestor;
import java.util.List;

/** A revision on one {@link Branch} of the catalog. It is a stored format. */
public record HistoryPosition(GroupId groupId, long groupFingerprint, long revisionNumber) {
    public static HistoryPosition of(VoterGroup group, CatalogVersion version) {
        return new HistoryPosition(
                group.id(), group.computeFingerprint(), version.revision().number());
    }

    /** Returns the last position of each recorded group that has led to {@code group}. */
    public static List<HistoryPosition> listAncestors(VoterGroup group) {
        return group.ancestors().stream()
                .map(ancestor -> new HistoryPosition(
                        ancestor.id(),
                        ancestor.fingerprint(),
                        ancestor.revision().number()))
                .toList();
    }

    /** Returns whether {@code other} is this position, or a later one of the same group. */
    public boolean leadsTo(HistoryPosition other) {
        return groupFingerprint == other.groupFingerprint && revisionNumber <= other.revisionNumber;
    }

    /** Returns whether the history of {@code group} leads through this position, as that of a copy's original does not. */
    public boolean isInHistoryOf(VoterGroup group) {
        List<Ancestor> ancestors = group.ancestors();
        return groupFingerprint == group.computeFingerprint()
                || listAncestors(group).stream().anyMatch(this::leadsTo)
                || (ancestors.size() == VoterGroup.MAX_ANCESTOR_COUNT && precedes(ancestors.getFirst()));
    }

    /** Before the recorded ancestors, only the ids and the revision numbers give an order. */
    private boolean precedes(Ancestor oldest) {
        return groupId.compareTo(oldest.id()) < 0
                && revisionNumber <= oldest.revision().number();
    }
}
