package dev.zaffre.memory;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A node of the tree by which a {@link MemoryArbiter} divides memory: users, then interactive and batch work, then
 * applications. It changes only under the arbiter's lock, and any thread may read its totals.
 */
final class QueryGroup {
    private final @Nullable QueryGroup parent;
    private final Object key;
    /** The children that have a query. */
    private final Map<Object, QueryGroup> children = new ConcurrentHashMap<>();

    private final AtomicInteger queryCount = new AtomicInteger();
    private final AtomicLong reservedBytes = new AtomicLong();
    /** The largest reservation of one query since the group was last empty. Guarded by the arbiter's lock. */
    long peakQueryBytes;

    QueryGroup() {
        this(null, "");
    }

    private QueryGroup(@Nullable QueryGroup parent, Object key) {
        this.parent = parent;
        this.key = key;
    }

    /** Returns the child with {@code childKey}. A new one joins the tree with its first query. */
    QueryGroup getChild(Object childKey) {
        QueryGroup child = children.get(childKey);
        return child != null ? child : new QueryGroup(this, childKey);
    }

    int getQueryCount() {
        return queryCount.get();
    }

    long getReservedBytes() {
        return reservedBytes.get();
    }

    /** Returns this group's fraction of the root, if every group divides its own equally among its children. */
    double computeShare() {
        return parent == null ? 1 : parent.computeShare() / (parent.children.size() + (getQueryCount() == 0 ? 1 : 0));
    }

    void addQueryCount(int addedCount) {
        boolean isEmpty = queryCount.addAndGet(addedCount) == 0;
        if (parent != null) {
            parent.children.compute(key, (_, _) -> isEmpty ? null : this);
            parent.addQueryCount(addedCount);
        }
    }

    void addReservedBytes(long addedBytes) {
        for (QueryGroup group = this; group != null; group = group.parent) {
            group.reservedBytes.addAndGet(addedBytes);
        }
    }
}
