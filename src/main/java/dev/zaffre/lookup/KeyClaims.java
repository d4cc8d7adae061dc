package dev.zaffre.lookup;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Vector;
import dev.zaffre.lookup.table.RowHeader;

/** The keys that one probe is the first to miss, and its dependencies on the groups of earlier probes. Reusable. */
final class KeyClaims {
    static final int NO_DEPENDENCY = -1;

    /** The dependency index last seen for a group id, modulo the length. It is verified before use. */
    private final int[] dependencyIndexes = new int[1024];

    private int[] claimedRows = new int[0];
    private int claimedCount;
    private int joinedCount;
    private int ownDependencyIndex;

    void reset(int rowCount) {
        if (claimedRows.length < rowCount) {
            claimedRows = new int[Math.max(rowCount, 2 * claimedRows.length)];
        }
        claimedCount = 0;
        joinedCount = 0;
    }

    int getClaimedCount() {
        return claimedCount;
    }

    int getJoinedCount() {
        return joinedCount;
    }

    /** Returns the own group of {@code result}, which the first call creates. */
    KeyGroup openOwnGroup(ProbeResult result) {
        if (result.getOwnGroup() == null) {
            ownDependencyIndex = result.addOwnGroup();
        }
        return requireNonNull(result.getOwnGroup());
    }

    /** Adds the key of {@code row} to the group from {@link #openOwnGroup}, and returns its index there. */
    int claimKey(int row, ProbeResult result) {
        claimedRows[claimedCount] = row;
        result.getRows().setHeader(row, RowHeader.createPending(ownDependencyIndex, claimedCount));
        return claimedCount++;
    }

    /** Makes {@code row} wait for a key that has been claimed already. */
    void joinKey(int row, int dependencyIndex, int keyIndex, ProbeResult result) {
        result.getRows().setHeader(row, RowHeader.createPending(dependencyIndex, keyIndex));
        joinedCount++;
    }

    /** As {@link #joinKey}, for a key of the own group. */
    void joinOwnKey(int row, int keyIndex, ProbeResult result) {
        joinKey(row, ownDependencyIndex, keyIndex, result);
    }

    /** Returns whether the integer key of {@code row} is at {@code keyIndex} in the group of a dependency. */
    boolean hasKey(int dependencyIndex, int keyIndex, Vector keys, int row, ProbeResult result) {
        KeyGroup group = result.getGroup(dependencyIndex);
        return group.equals(result.getOwnGroup())
                ? keyIndex < claimedCount && keys.getLong(claimedRows[keyIndex]) == keys.getLong(row)
                : group.hasKey(keyIndex, keys.getLong(row));
    }

    /** Returns whether the row that a dependency delivers for the key with {@code hash} is fresh enough. */
    static boolean isCurrent(int dependencyIndex, long hash, ProbeResult result) {
        KeyGroup group = result.getGroup(dependencyIndex);
        return group.isSentAfter(result.getOptions().freshNanos()) || !group.isOvertaken(hash);
    }

    /** Copies the claimed keys to the own group, if there is one. */
    void sealGroup(Vector keys, ProbeResult result) {
        KeyGroup ownGroup = result.getOwnGroup();
        if (ownGroup != null) {
            ownGroup.setKeys(keys, claimedRows, claimedCount);
        }
    }

    /** Returns the dependency index of a group. A probe does not wait for a group of a lower priority, which may queue. */
    int joinGroup(long groupId, ProbeResult result) {
        int cacheIndex = (int) groupId & (dependencyIndexes.length - 1);
        if (result.hasDependency(dependencyIndexes[cacheIndex], groupId)) {
            return dependencyIndexes[cacheIndex];
        }
        KeyGroup group = result.getCache().findGroup(groupId);
        if (group == null || !canJoin(group, result.getOptions()) || !group.tryRetain()) {
            return NO_DEPENDENCY;
        }
        dependencyIndexes[cacheIndex] = result.addDependency(group);
        return dependencyIndexes[cacheIndex];
    }

    private static boolean canJoin(KeyGroup group, ProbeOptions options) {
        if (group.getCompletion().isDone()) {
            return !group.getCompletion().isCompletedExceptionally() && !group.hasExpiredAt(options.freshNanos());
        }
        return group.getPriority().compareTo(options.priority()) <= 0
                && group.getRoute().compareTo(options.route()) >= 0
                && !group.hasExpiredAt(options.freshNanos());
    }
}
