package dev.zaffre.table.backup;

import com.google.common.primitives.Longs;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a deletion from removing objects that a running backup or restore counts on. A holder first writes its lock, and then looks for those
 * of the other kind, so at least one of two sees the other. A lock is renewed while it is held, and expires otherwise. Thread-safe.
 */
final class RepositoryLock implements AutoCloseable {
    static final Duration EXPIRY = Duration.ofMinutes(10);

    private static final Logger LOGGER = LoggerFactory.getLogger(RepositoryLock.class);
    private static final Duration RENEWAL_INTERVAL = Duration.ofMinutes(1);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    /** A holder gives up this long after its last renewal. The rest of {@link #EXPIRY} covers slow requests and clock skew. */
    private static final Duration VALIDITY = Duration.ofMinutes(5);

    /** Locks of one kind do not exclude each other. */
    enum Kind {
        /** Also that of a restore. */
        BACKUP,
        DELETION
    }

    private final BackupRepository repository;
    private final InstantSource clock;
    private final String name;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("backup-lock").daemon().factory());
    private volatile long renewalMillis;
    private volatile boolean isKept;

    private RepositoryLock(BackupRepository repository, Kind kind, InstantSource clock) {
        this.repository = repository;
        this.clock = clock;
        name = kind + "-" + UUID.randomUUID();
        renewalMillis = clock.millis();
    }

    /** Throws BUSY if a lock of the other kind is held. */
    static RepositoryLock acquireLock(BackupRepository repository, Kind kind, InstantSource clock) {
        return acquireLock(repository, kind, clock, reason -> {
            throw new ZaffreException(ErrorCode.BUSY, reason);
        });
    }

    /**
     * Waits until no lock of the other kind is held, and meanwhile calls {@code checkWait} with the reason, which throws to give up.
     * Only one kind may wait, or two commands would wait for each other.
     */
    static RepositoryLock acquireLock(
            BackupRepository repository, Kind kind, InstantSource clock, Consumer<String> checkWait) {
        RepositoryLock lock = new RepositoryLock(repository, kind, clock);
        try {
            lock.renewLock();
            long intervalMillis = RENEWAL_INTERVAL.toMillis();
            var _ = lock.timer.scheduleWithFixedDelay(
                    lock::tryRenewLock, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
            for (String other :
                    repository.listSizes(BackupRepository.LOCK_DIRECTORY).keySet()) {
                String path = BackupRepository.LOCK_DIRECTORY + other;
                while (!other.startsWith(kind + "-") && !other.startsWith(".") && !lock.removeIfExpired(path)) {
                    checkWait.accept(
                            "Another command holds %s. The lock of one that was killed expires after %d minutes"
                                    .formatted(repository.resolvePath(path), EXPIRY.toMinutes()));
                    LockSupport.parkNanos(POLL_INTERVAL.toNanos());
                }
            }
        } catch (RuntimeException e) {
            lock.close();
            throw e;
        }
        return lock;
    }

    String getName() {
        return name;
    }

    /** Throws BUSY if others may have taken this lock for expired, as after a long pause. */
    void requireHeld() {
        if (clock.millis() - renewalMillis > VALIDITY.toMillis()) {
            throw new ZaffreException(
                    ErrorCode.BUSY,
                    "The lock of " + repository.location() + " could not be renewed; repeat the command");
        }
    }

    /** Makes {@link #close} leave the lock until it expires, because a failed request of its holder may still take effect. */
    void keepUntilExpiry() {
        isKept = true;
    }

    @Override
    public void close() {
        timer.close();
        if (isKept) {
            return;
        }
        try {
            repository.store().deleteObject(repository.resolvePath(BackupRepository.LOCK_DIRECTORY + name));
        } catch (ZaffreException e) {
            LOGGER.warn("A lock of the backups stays until it expires: {}", e.getMessage());
        }
    }

    private void renewLock() {
        long nowMillis = clock.millis();
        repository.writeObject(BackupRepository.LOCK_DIRECTORY + name, Longs.toByteArray(nowMillis));
        requireHeld();
        renewalMillis = nowMillis;
    }

    private void tryRenewLock() {
        try {
            renewLock();
        } catch (ZaffreException e) {
            LOGGER.warn("Cannot renew a lock of the backups: {}", e.getMessage());
        }
    }

    /** Returns whether the lock at {@code path} is gone. */
    private boolean removeIfExpired(String path) {
        byte[] bytes;
        try {
            bytes = repository.readObject(path);
        } catch (ZaffreException e) {
            if (repository.hasObject(path)) {
                throw e;
            }
            return true;
        }
        if (bytes.length == Long.BYTES && clock.millis() - Longs.fromByteArray(bytes) < EXPIRY.toMillis()) {
            return false;
        }
        repository.store().deleteObject(repository.resolvePath(path));
        return true;
    }
}
