package dev.zaffre.broadcast.cache;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.NodeAddress;
import java.util.ArrayList;
import java.util.List;

/**
 * The workers that have asked one source for one section, as a complete tree in order of arrival. It has only workers
 * that need the section, and no cycle, because a member keeps its position and its ancestors arrived before it.
 */
final class DistributionTree {
    @GuardedBy("this")
    private final List<NodeAddress> members = new ArrayList<>();

    /** Adds {@code member} if it is new, and returns its ancestors from its parent up, without the source. */
    synchronized List<NodeAddress> addMember(NodeAddress member, int fanOut) {
        if (!members.contains(member)) {
            members.add(member);
        }
        List<NodeAddress> ancestors = new ArrayList<>();
        for (int index = members.indexOf(member) / fanOut - 1; index >= 0; index = index / fanOut - 1) {
            ancestors.add(members.get(index));
        }
        return ancestors;
    }
}
