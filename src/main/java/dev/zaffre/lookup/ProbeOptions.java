package dev.zaffre.lookup;

/**
 * What the caller of a probe requires.
 *
 * @param freshNanos the rows must have been current at this time or later
 */
record ProbeOptions(long freshNanos, KeyPriority priority, Route route) {
    /**
     * Where missing keys are requested. A group waits for probes of other workers that have a later route, so a probe that
     * waited for a group with an earlier route than its own could deadlock.
     */
    enum Route {
        /** From their owners. */
        OWNERS,
        /** From the store, or from a peer while this worker, their owner, refills its cache. */
        REFILL,
        /** From the store. */
        STORE
    }
}
