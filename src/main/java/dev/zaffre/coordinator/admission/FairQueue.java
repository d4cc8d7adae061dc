package dev.zaffre.coordinator.admission;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Orders entries by hierarchical self-clocked fair queueing over the keys of {@link QueryOwner}. Over time, the backlogged
 * flows of each level are served equal costs, or for users, costs in proportion to their priority. Not thread-safe.
 */
final class FairQueue<T extends FairQueue.Entry> {
    /** Entries are compared by identity. */
    interface Entry {
        QueryOwner getOwner();

        /** Returns the expected cost, which is positive and constant. */
        double getCost();
    }

    private final Flow root = new Flow(1, null);
    private long nextSequence;

    boolean isEmpty() {
        return root.children.isEmpty();
    }

    void add(T entry) {
        Flow parent = root;
        for (Object key : listKeys(entry)) {
            Flow child = parent.children.get(key);
            if (child == null) {
                int weight = parent == root ? entry.getOwner().group().priority() : 1;
                child = new Flow(weight, key.equals(entry) ? entry : null);
                parent.children.put(key, child);
                parent.scheduleChild(child, entry);
            }
            parent = child;
        }
    }

    /** Removes and returns the next entry of a queue that is not empty. */
    T removeFirst() {
        T entry = root.getFirstEntry();
        root.removeEntry(listKeys(entry), /* isServed= */ true);
        return entry;
    }

    /** Removes {@code entry}, which must be queued, without charging its owner. */
    void remove(T entry) {
        root.removeEntry(listKeys(entry), /* isServed= */ false);
    }

    private List<Object> listKeys(T entry) {
        QueryOwner owner = entry.getOwner();
        return List.of(owner.user(), owner.application(), owner.connection(), entry);
    }

    /** A node of the hierarchy. It exists only while it has entries. */
    private final class Flow {
        private final Map<Object, Flow> children = new HashMap<>();
        private final NavigableSet<Flow> schedule = new TreeSet<>(
                Comparator.<Flow>comparingDouble(flow -> flow.finishTime).thenComparingLong(flow -> flow.sequence));
        private final int weight;
        private final @Nullable T leafEntry;
        /** The finish time of the child that was served last. */
        private double virtualTime;
        /** When this flow's next entry is due, in the parent's virtual time. */
        private double finishTime;

        private long sequence;

        Flow(int weight, @Nullable T leafEntry) {
            this.weight = weight;
            this.leafEntry = leafEntry;
        }

        T getFirstEntry() {
            return leafEntry != null ? leafEntry : schedule.first().getFirstEntry();
        }

        void scheduleChild(Flow child, T nextEntry) {
            child.finishTime = virtualTime + nextEntry.getCost() / child.weight;
            child.sequence = nextSequence++;
            schedule.add(child);
        }

        void removeEntry(List<Object> keys, boolean isServed) {
            if (keys.isEmpty()) {
                return;
            }
            Flow child = requireNonNull(children.get(keys.getFirst()));
            child.removeEntry(keys.subList(1, keys.size()), isServed);
            if (isServed) {
                virtualTime = child.finishTime;
            }
            if (child.children.isEmpty()) {
                schedule.remove(child);
                children.remove(keys.getFirst());
            } else if (isServed) {
                schedule.remove(child);
                scheduleChild(child, child.getFirstEntry());
            }
        }
    }
}
