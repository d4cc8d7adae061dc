package dev.zaffre.coordinator.admission;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Orders values by hierarchical self-clocked fair queueing over the keys of {@link QueryOwner}. Over time, the backlogged
 * flows of each level are served equal costs, or for users, costs in proportion to their priority. Not thread-safe.
 */
final class FairQueue<T> {
    /** The number of leading keys that identify an application. */
    private static final int APPLICATION_KEY_COUNT = 2;

    /** A queued value; {@code keys} is its path from the root. */
    record Entry<T>(T value, List<Object> keys, double cost) {}

    private final Flow root = new Flow(1);
    private long nextSequence;

    boolean isEmpty() {
        return root.children.isEmpty();
    }

    /** Adds a value whose expected {@code cost} is positive. */
    Entry<T> add(T value, QueryOwner owner, double cost) {
        Entry<T> entry = new Entry<>(
                value, List.of(owner.user(), owner.application(), owner.connection(), nextSequence++), cost);
        Flow flow = root;
        int weight = owner.group().priority();
        for (Object key : entry.keys()) {
            Flow child = flow.children.get(key);
            if (child == null) {
                child = new Flow(weight);
                flow.children.put(key, child);
                flow.scheduleChild(child, cost);
            }
            flow = child;
            weight = 1;
        }
        flow.leafEntry = entry;
        return entry;
    }

    /** Moves {@code entry} before the other entries of its application, except those that were promoted earlier. */
    void promoteEntry(Entry<T> entry) {
        Flow flow = root;
        for (int depth = 0; depth < entry.keys().size(); depth++) {
            Flow child = requireNonNull(flow.children.get(entry.keys().get(depth)));
            if (depth >= APPLICATION_KEY_COUNT) {
                flow.schedule.remove(child);
                child.finishTime = Double.NEGATIVE_INFINITY;
                flow.schedule.add(child);
            }
            flow = child;
        }
    }

    /** Returns the next value of a queue that is not empty. */
    T getFirst() {
        return root.getFirstEntry().value();
    }

    /** Removes and returns the next value of a queue that is not empty, and charges its owner. */
    T removeFirst() {
        Entry<T> entry = root.getFirstEntry();
        root.removeEntry(entry.keys(), /* isServed= */ true);
        return entry.value();
    }

    /** Removes {@code entry}, which must be queued, without charging its owner. */
    void remove(Entry<T> entry) {
        root.removeEntry(entry.keys(), /* isServed= */ false);
    }

    /** A node of the hierarchy. It exists only while it has entries. */
    private final class Flow implements Comparable<Flow> {
        private final Map<Object, Flow> children = new HashMap<>(2);
        private final NavigableSet<Flow> schedule = new TreeSet<>();
        private final int weight;
        private @Nullable Entry<T> leafEntry;
        /** The finish time of the child that was served last. */
        private double virtualTime;
        /** When this flow's next entry is due, in the parent's virtual time. */
        private double finishTime;

        private long sequence;

        Flow(int weight) {
            this.weight = weight;
        }

        @Override
        public int compareTo(Flow other) {
            int order = Double.compare(finishTime, other.finishTime);
            return order != 0 ? order : Long.compare(sequence, other.sequence);
        }

        Entry<T> getFirstEntry() {
            return leafEntry != null ? leafEntry : schedule.first().getFirstEntry();
        }

        void scheduleChild(Flow child, double cost) {
            child.finishTime = virtualTime + cost / child.weight;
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
                virtualTime = Math.max(virtualTime, child.finishTime);
            }
            if (child.children.isEmpty()) {
                schedule.remove(child);
                children.remove(keys.getFirst());
            } else if (isServed) {
                schedule.remove(child);
                scheduleChild(child, child.getFirstEntry().cost());
            }
        }
    }
}
