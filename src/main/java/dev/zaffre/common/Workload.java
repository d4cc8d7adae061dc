package dev.zaffre.common;

/**
 * What a worker needs to know to give an attempt its share of CPU and memory.
 *
 * @param group the name of the user's resource group, for error messages
 * @param weight the user's share relative to other users; at least 1
 * @param memoryLimit the bytes that all queries of the user may hold on one worker; Long.MAX_VALUE for no limit
 * @param application equal for the queries of a user that differ only in their literals
 * @param interactive whether the attempt may use the reserved interactive share
 * @param interactiveCpuNanos the CPU time on one worker after which the attempt is no longer interactive
 * @param submissionMicros the wall-clock time of the query's submission, which all its stages and attempts share
 * @param clockId identifies the clock of {@code submissionMicros}; 0 for work that no client has submitted
 * @param ageNanos the time from the submission to the creation of the attempt, or less
 */
public record Workload(
        String user,
        String group,
        int weight,
        long memoryLimit,
        int application,
        boolean interactive,
        long interactiveCpuNanos,
        long submissionMicros,
        long clockId,
        long ageNanos) {
    /** Work that belongs to no user. */
    public static final Workload SYSTEM = new Workload("", "default", 1, Long.MAX_VALUE, 0, true, 150_000_000, 0);

    /** The group of work that no query waits for. */
    public static final String BACKGROUND_GROUP = "(background)";

    /** A query of this age is <i>overdue</i>: workers prefer a user's oldest such queries for memory and, if interactive, for CPU. */
    public static final long OVERDUE_AGE_NANOS = 5_000_000_000L;

    /** Creates the workload of a query whose age is unknown. */
    public Workload(
            String user,
            String group,
            int weight,
            long memoryLimit,
            int application,
            boolean interactive,
            long interactiveCpuNanos,
            long submissionMicros) {
        this(user, group, weight, memoryLimit, application, interactive, interactiveCpuNanos, submissionMicros, 0, 0);
    }

    public Workload withAge(long newClockId, long newAgeNanos) {
        return new Workload(
                user,
                group,
                weight,
                memoryLimit,
                application,
                interactive,
                interactiveCpuNanos,
                submissionMicros,
                newClockId,
                newAgeNanos);
    }

    public boolean isBackground() {
        return group.equals(BACKGROUND_GROUP);
    }
}
