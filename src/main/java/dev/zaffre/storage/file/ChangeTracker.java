package dev.zaffre.storage.file;

import static java.util.Objects.requireNonNullElse;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** The changes of a concurrent set that each of its subscribers has yet to see. Thread-safe. */
public final class ChangeTracker<S, T> {
    /** Changed elements, by whether the set has them now. */
    public record Changes<T>(List<T> added, List<T> removed) {}

    private final Set<T> elements;
    private final Predicate<S> isSubscribed;

    @GuardedBy("this")
    private final Map<S, Set<T>> changesBySubscriber = new HashMap<>();

    /** {@code elements} is a live view, and each of its changes is followed by {@link #recordChange}. A subscriber is forgotten once {@code isSubscribed} is false. */
    public ChangeTracker(Set<T> elements, Predicate<S> isSubscribed) {
        this.elements = elements;
        this.isSubscribed = isSubscribed;
    }

    public synchronized void recordChange(T element) {
        removeFormerSubscribers();
        changesBySubscriber.values().forEach(changes -> changes.add(element));
    }

    /** Returns the changes since the last call for {@code subscriber}; at the first call, every element. */
    public synchronized Changes<T> drainChanges(S subscriber) {
        removeFormerSubscribers();
        Changes<T> changes = new Changes<>(new ArrayList<>(), new ArrayList<>());
        for (T element : requireNonNullElse(changesBySubscriber.put(subscriber, new HashSet<>()), elements)) {
            (elements.contains(element) ? changes.added() : changes.removed()).add(element);
        }
        return changes;
    }

    private synchronized void removeFormerSubscribers() {
        changesBySubscriber.keySet().removeIf(isSubscribed.negate());
    }
}
