package dev.zaffre.coordinator.scheduling;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** Gives attempts that start at about the same time one seed, and so the same relays. Thread-safe. */
final class BurstSeeds {
    private final long lifetimeNanos;

    @GuardedBy("this")
    private long seed;

    @GuardedBy("this")
    private long expiryNanos = System.nanoTime();

    BurstSeeds(Duration lifetime) {
        lifetimeNanos = lifetime.toNanos();
    }

    synchronized long getSeed() {
        long nowNanos = System.nanoTime();
        if (nowNanos - expiryNanos >= 0) {
            seed = ThreadLocalRandom.current().nextLong();
            expiryNanos = nowNanos + lifetimeNanos;
        }
        return seed;
    }
}
