package dev.zaffre.coordinator.scheduling;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.EventClock;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Gives attempts that start at about the same time one seed, and so the same relays. Thread-safe. */
final class BurstSeeds {
    private final long lifetimeNanos;
    private final EventClock clock;
    private final LongSupplier seeds;

    @GuardedBy("this")
    private long seed;

    @GuardedBy("this")
    private long expiryNanos;

    BurstSeeds(Duration lifetime, EventClock clock, LongSupplier seeds) {
        this.clock = clock;
        this.seeds = seeds;
        expiryNanos = clock.getNanos();
        lifetimeNanos = lifetime.toNanos();
    }

    synchronized long getSeed() {
        long nowNanos = clock.getNanos();
        if (nowNanos - expiryNanos >= 0) {
            seed = seeds.getAsLong();
            expiryNanos = nowNanos + lifetimeNanos;
        }
        return seed;
    }
}
