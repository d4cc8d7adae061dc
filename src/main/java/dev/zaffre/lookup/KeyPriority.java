package dev.zaffre.lookup;

import java.util.concurrent.TimeUnit;

/** The queue in which missing keys wait for a saturated store, in order of urgency. */
enum KeyPriority {
    /** Has reserved requests, and goes first. */
    INTERACTIVE,

    /** Of an interactive query that needs many keys. It shares the limits of {@link #BULK}, but never waits for that backlog. */
    MEDIUM,

    BULK;

    /** One Redis serves this many keys in about 70 ms. */
    static final int MAX_INTERACTIVE_KEY_COUNT = 16_384;

    /** Returns the priority of an interactive query's join that requests {@code keyCount} keys on one worker. */
    static KeyPriority forKeyCount(long keyCount) {
        return keyCount < MAX_INTERACTIVE_KEY_COUNT ? INTERACTIVE : MEDIUM;
    }

    /**
     * Returns how long the keys of a partial request wait for others, unless a task waits for them. A task that still scans needs its
     * rows no sooner than those of its last batch.
     */
    long getMaxDelayNanos() {
        return TimeUnit.MILLISECONDS.toNanos(this == BULK ? 200 : 20);
    }

    boolean isInteractive() {
        return this == INTERACTIVE;
    }
}
