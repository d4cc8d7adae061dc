package dev.zaffre.lookup;

/** The queue in which missing keys wait for a saturated store, in order of urgency. */
enum KeyPriority {
    /** Has reserved requests, and goes first. */
    INTERACTIVE,

    /** Of an interactive query that needs many keys. It takes turns with {@link #BULK}, and so never waits for that backlog. */
    MEDIUM,

    BULK;

    /** One Redis serves this many keys in about 70 ms. */
    static final int MAX_INTERACTIVE_KEY_COUNT = 16_384;

    static final int MAX_MEDIUM_KEY_COUNT = 8 * MAX_INTERACTIVE_KEY_COUNT;

    /** Returns the priority of an interactive query's join that requests {@code keyCount} keys on one worker. */
    static KeyPriority forKeyCount(long keyCount) {
        return keyCount < MAX_INTERACTIVE_KEY_COUNT ? INTERACTIVE : keyCount < MAX_MEDIUM_KEY_COUNT ? MEDIUM : BULK;
    }

    boolean isInteractive() {
        return this == INTERACTIVE;
    }
}
