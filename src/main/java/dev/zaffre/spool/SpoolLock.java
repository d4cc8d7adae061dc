package dev.zaffre.spool;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The one lock over a spool's bookkeeping. Copies, I/O and callbacks never run under it: code that holds it defers them
 * until it is released.
 */
final class SpoolLock {
    private final Runnable afterUpdate;

    @GuardedBy("this")
    private final List<Runnable> deferredActions = new ArrayList<>();

    /** Creates a lock that runs {@code afterUpdate} at the end of each update, while it is still held. */
    SpoolLock(Runnable afterUpdate) {
        this.afterUpdate = afterUpdate;
    }

    synchronized <T extends @Nullable Object> T read(Supplier<T> getter) {
        return getter.get();
    }

    void update(Runnable change) {
        updateAndGet(() -> {
            change.run();
            return true;
        });
    }

    /** Applies {@code change}, which may throw only before it has changed anything. */
    <T extends @Nullable Object> T updateAndGet(Supplier<T> change) {
        T result;
        List<Runnable> actions;
        synchronized (this) {
            result = change.get();
            afterUpdate.run();
            actions = List.copyOf(deferredActions);
            deferredActions.clear();
        }
        actions.forEach(Runnable::run);
        return result;
    }

    synchronized void deferAction(Runnable action) {
        deferredActions.add(action);
    }
}
