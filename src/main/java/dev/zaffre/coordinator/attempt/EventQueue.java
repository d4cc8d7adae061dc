package dev.zaffre.coordinator.attempt;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Runs events one at a time, in order, and holds no thread between them. Thread-safe. */
public final class EventQueue implements Executor {
    /** Bounds the stack where the end of one query starts the next. */
    private static final ScopedValue<Boolean> IS_NESTED = ScopedValue.newInstance();

    private final Executor threads;

    @GuardedBy("this")
    private final Queue<Runnable> events = new ArrayDeque<>();

    @GuardedBy("this")
    private boolean isRunning;

    EventQueue(Executor threads) {
        this.threads = threads;
    }

    /** Runs {@code event}, which may block, on another thread. */
    @Override
    public void execute(Runnable event) {
        synchronized (this) {
            events.add(event);
            if (isRunning) {
                return;
            }
            isRunning = true;
        }
        threads.execute(this::runEvents);
    }

    /** Like {@link #execute}, but an idle queue runs {@code event}, and no later one, on the calling thread. */
    public void executeInline(Runnable event) {
        if (IS_NESTED.isBound() || !tryStart()) {
            execute(event);
            return;
        }
        try {
            ScopedValue.where(IS_NESTED, true).run(event);
        } finally {
            handOver();
        }
    }

    private synchronized boolean tryStart() {
        boolean wasIdle = !isRunning;
        isRunning = true;
        return wasIdle;
    }

    private void handOver() {
        synchronized (this) {
            isRunning = !events.isEmpty();
            if (!isRunning) {
                return;
            }
        }
        threads.execute(this::runEvents);
    }

    private void runEvents() {
        try {
            for (Runnable event = pollEvent(); event != null; event = pollEvent()) {
                ScopedValue.where(IS_NESTED, true).run(event);
            }
        } finally {
            handOver();
        }
    }

    private synchronized @Nullable Runnable pollEvent() {
        return events.poll();
    }
}
