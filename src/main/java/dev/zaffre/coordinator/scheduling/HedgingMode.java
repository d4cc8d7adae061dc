package dev.zaffre.coordinator.scheduling;

/** Which attempts may have backups. */
public enum HedgingMode {
    /** Interactive attempts that are late, or that a worker has failed. */
    ON,
    OFF,
    /** Every attempt, at once, and half of them by force. It only tests the answers of backups, at twice the cost (journal/hedging.md). */
    ALWAYS
}
