package dev.zaffre.execution;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A tree of queues. The children of a node that have elements share its time by weight (stride scheduling), and a child
 * accumulates no credit while it is empty, unless {@link #setMaxCredit} allows that. Not thread-safe.
 */
final class FairQueue<T> {
    /** How many times less the least of the children with {@link Priority} keys is charged than its siblings. */
    private static final int FIRST_PRIORITY_WEIGHT = 8;

    /** The key of a child whose weight follows from its order among its siblings, and not from {@code level} itself. */
    record Priority(int level) {}

    private final @Nullable FairQueue<T> parent;
    private final Object key;
    private final Comparator<T> order;
    /** A node has either children or elements. */
    private final Map<Object, FairQueue<T>> children = new LinkedHashMap<>();

    private final PriorityQueue<T> elements;
    private double weight = 1;
    private double virtualNanos = Double.NEGATIVE_INFINITY;
    private long maxCreditNanos;
    /** The virtual time of the child that was served last. */
    private double childVirtualNanos;
    /** The elements in this subtree, and those that have been removed from it but not yet charged. */
    private int queuedCount;

    private int runningCount;

    /** Creates a root, whose leaves serve their elements in {@code order}. */
    FairQueue(Comparator<T> order) {
        this(null, "", order);
    }

    private FairQueue(@Nullable FairQueue<T> parent, Object key, Comparator<T> order) {
        this.parent = parent;
        this.key = key;
        this.order = order;
        elements = new PriorityQueue<>(1, order);
    }

    boolean isEmpty() {
        return queuedCount == 0;
    }

    /** Returns the child with {@code childKey}, which is created if necessary, and sets its weight. */
    FairQueue<T> getChild(Object childKey, double childWeight) {
        FairQueue<T> child = getChild(childKey);
        child.weight = childWeight;
        return child;
    }

    FairQueue<T> getChild(Object childKey) {
        return children.computeIfAbsent(childKey, _ -> new FairQueue<>(this, childKey, order));
    }

    /** Lets a child that was empty while its siblings ran precede them, for up to {@code nanos} of the time that it has not used. */
    void setMaxCredit(long nanos) {
        maxCreditNanos = nanos;
    }

    /** Adds {@code element} to this leaf. */
    void add(T element) {
        elements.add(element);
        for (FairQueue<T> node = this; node != null; node = node.parent) {
            if (node.queuedCount++ == 0 && node.parent != null) {
                node.virtualNanos = Math.max(node.virtualNanos, node.parent.getMinVirtualNanos());
            }
        }
    }

    /** Removes the next element of a queue that is not empty. Its leaf must get one {@link #chargeTime} for it. */
    T remove() {
        return removeExcept(Set.of());
    }

    /** Returns whether a child other than those with {@code skippedKeys} has an element. */
    boolean hasElementExcept(Set<?> skippedKeys) {
        int count = queuedCount;
        for (Object skippedKey : skippedKeys) {
            FairQueue<T> skipped = children.get(skippedKey);
            count -= skipped == null ? 0 : skipped.queuedCount;
        }
        return count > 0;
    }

    /** Like {@link #remove}, if {@link #hasElementExcept} is true. A skipped child accumulates no credit. */
    T removeExcept(Set<?> skippedKeys) {
        queuedCount--;
        runningCount++;
        return elements.isEmpty() ? chooseChild(skippedKeys).remove() : elements.remove();
    }

    /** Charges this leaf and its ancestors for an element that has run for {@code nanos}. */
    void chargeTime(long nanos) {
        for (FairQueue<T> node = this; node != null; node = node.parent) {
            node.runningCount--;
            node.virtualNanos += nanos / node.weight;
        }
    }

    private double getMinVirtualNanos() {
        return childVirtualNanos - maxCreditNanos;
    }

    /** Also removes unused children, unless one is ahead of others that compete for time. */
    private FairQueue<T> chooseChild(Set<?> skippedKeys) {
        FairQueue<T> next = null;
        int firstLevel = Integer.MAX_VALUE;
        for (Iterator<FairQueue<T>> iterator = children.values().iterator(); iterator.hasNext(); ) {
            FairQueue<T> child = iterator.next();
            if (skippedKeys.contains(child.key)) {
                child.virtualNanos = Math.max(child.virtualNanos, childVirtualNanos);
            } else if (child.queuedCount > 0) {
                next = next == null || child.virtualNanos < next.virtualNanos ? child : next;
                firstLevel = child.key instanceof Priority(int level) ? Math.min(firstLevel, level) : firstLevel;
            } else if (child.runningCount == 0 && (child.virtualNanos <= getMinVirtualNanos() || queuedCount == 0)) {
                iterator.remove();
            }
        }
        if (requireNonNull(next).key instanceof Priority(int level)) {
            next.weight = level == firstLevel ? FIRST_PRIORITY_WEIGHT : 1;
        }
        childVirtualNanos = Math.max(childVirtualNanos, next.virtualNanos);
        return next;
    }
}
