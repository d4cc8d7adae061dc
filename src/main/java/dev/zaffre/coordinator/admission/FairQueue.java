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
    /** A queued value; {@code keys} is its path from the root. */
    record Entry<T>(
            T value,
            List<Object> keys,
            double cost,
            @Nullable Long startNanos) {}

    private final Flow root = new Flow(1, null);
    private long nextSequence;

    boolean isEmpty() {
        return root.children.isEmpty();
    }

    /** Adds a value whose expected {@code cost} is positive. */
    Entry<T> add(T value, QueryOwner owner, double cost) {
        return addEntry(
                new Entry<>(
                        value,
                        List.of(owner.user(), owner.application(), owner.connection(), nextSequence++),
                        cost,
                        null),
                owner);
    }

    /** Like {@link #add}, but such values precede the others of their application, in the order of {@code startNanos}. */
    Entry<T> addByAge(T value, QueryOwner owner, double cost, long startNanos) {
        return addEntry(
                new Entry<>(value, List.of(owner.user(), owner.application(), nextSequence++), cost, startNanos),
                owner);
    }

    private Entry<T> addEntry(Entry<T> entry, QueryOwner owner) {
        Flow flow = root;
        int weight = owner.group().priority();
        for (Object key : entry.keys()) {
            Flow child = flow.children.get(key);
            if (child == null) {
                child = new Flow(weight, key.equals(entry.keys().getLast()) ? entry.startNanos() : null);
                flow.children.put(key, child);
                flow.scheduleChild(child, entry.cost());
            }
            flow = child;
            weight = 1;
        }
        flow.leafEntry = entry;
        return entry;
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

        /** Present if the flow is one entry that is ordered by its age. */
        private final @Nullable Long startNanos;

        private @Nullable Entry<T> leafEntry;
        /** The finish time of the child that was served last. */
        private double virtualTime;
        /** When this flow's next entry is due, in the parent's virtual time. */
        private double finishTime;

        private long sequence;

        Flow(int weight, @Nullable Long startNanos) {
            this.weight = weight;
            this.startNanos = startNanos;
        }

        @Override
        public int compareTo(Flow other) {
            int order = startNanos != null && other.startNanos != null
                    ? Long.signum(startNanos - other.startNanos)
                    : Double.compare(finishTime, other.finishTime);
            return order != 0 ? order : Long.compare(sequence, other.sequence);
        }

        Entry<T> getFirstEntry() {
            return leafEntry != null ? leafEntry : schedule.first().getFirstEntry();
        }

        void scheduleChild(Flow child, double cost) {
            child.finishTime = child.startNanos != null ? Double.NEGATIVE_INFINITY : virtualTime + cost / child.weight;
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
