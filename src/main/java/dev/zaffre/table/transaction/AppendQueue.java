package dev.zaffre.table.transaction;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.table.catalog.CatalogChange;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The appends that wait for the commit lock of one table. The holder of the lock commits them with its own. Thread-safe. */
final class AppendQueue {
    /** Bounds the time for which one commit holds the lock, and the work that a refused member wastes. */
    private static final int MAX_GROUP_SIZE = 256;

    /** The {@code operations} of one transaction, which only add rows to the table. */
    static final class Append {
        final CatalogChange change;
        final List<Operation> operations;

        /** Present once another thread has taken the append. It tells whether that one's attempt has committed it. */
        private @Nullable CompletableFuture<Boolean> outcome;

        Append(CatalogChange change, List<Operation> operations) {
            this.change = change;
            this.operations = operations;
        }
    }

    @GuardedBy("this")
    private final Set<Append> waitingAppends = new LinkedHashSet<>();

    synchronized void addAppend(Append append) {
        append.outcome = null;
        waitingAppends.add(append);
    }

    /** Removes {@code append}, and returns the outcome of the attempt that has taken it, or false if none has. */
    synchronized CompletableFuture<Boolean> withdrawAppend(Append append) {
        waitingAppends.remove(append);
        CompletableFuture<Boolean> outcome = append.outcome;
        append.outcome = null;
        return outcome == null ? CompletableFuture.completedFuture(false) : outcome;
    }

    /** Returns {@code own} and the waiting appends, in their order. The caller completes {@code outcome}. */
    synchronized List<Append> takeGroup(Append own, CompletableFuture<Boolean> outcome) {
        List<Append> group = new ArrayList<>(List.of(own));
        for (var appends = waitingAppends.iterator(); appends.hasNext() && group.size() < MAX_GROUP_SIZE; ) {
            Append append = appends.next();
            appends.remove();
            append.outcome = outcome;
            group.add(append);
        }
        return group;
    }

    /** Ends an attempt that has committed nothing. The appends of {@code group} whose threads still wait for the lock can be taken again. */
    synchronized void returnGroup(List<Append> group, CompletableFuture<Boolean> outcome) {
        group.stream().filter(append -> append.outcome != null).forEach(this::addAppend);
        outcome.complete(false);
    }
}
