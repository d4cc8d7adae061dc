package dev.zaffre.common;

/**
 * What the tasks of a query have used. The times are sums over tasks.
 *
 * @param scannedBytes the stored size of the column chunks that scans have opened, cached or not
 * @param diskNanos the time that their reads and writes of files have waited and run
 * @param lookupNanos the time that they have waited for lookups
 */
public record Work(long cpuNanos, long scannedBytes, long diskNanos, long lookupNanos) {
    public static final Work NONE = new Work(0, 0, 0, 0);

    public Work add(Work other) {
        return new Work(
                cpuNanos + other.cpuNanos,
                scannedBytes + other.scannedBytes,
                diskNanos + other.diskNanos,
                lookupNanos + other.lookupNanos);
    }

    public Work subtract(Work other) {
        return new Work(
                cpuNanos - other.cpuNanos,
                scannedBytes - other.scannedBytes,
                diskNanos - other.diskNanos,
                lookupNanos - other.lookupNanos);
    }
}
