package dev.zaffre.table.transaction;

import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;

/** The commit locks of the tables of one change. Any thread may release them, also repeatedly. */
final class CommitLocks implements AutoCloseable {
    private final List<Semaphore> locks;
    private final AtomicBoolean isHeld = new AtomicBoolean();

    /** All changes list {@code locks} in the same order. */
    CommitLocks(List<Semaphore> locks) {
        this.locks = locks;
    }

    boolean isHeld() {
        return isHeld.get();
    }

    void acquireLocks() {
        if (!isHeld.get()) {
            locks.forEach(Semaphore::acquireUninterruptibly);
            isHeld.set(true);
        }
    }

    void releaseLocks() {
        if (isHeld.getAndSet(false)) {
            locks.forEach(Semaphore::release);
        }
    }

    @Override
    public void close() {
        releaseLocks();
    }
}
