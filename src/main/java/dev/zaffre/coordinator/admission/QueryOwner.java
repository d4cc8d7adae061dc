package dev.zaffre.coordinator.admission;

import dev.zaffre.common.UsageLedger;
import dev.zaffre.common.Workload;
import java.util.List;
import java.util.UUID;

/**
 * The keys by which resources are divided: first among users, then among a user's applications, then among the connections
 * of an application.
 *
 * @param application the shape of a statement that the user repeats with any literals, or 0 for an ad hoc statement
 * @param submissionMicros the wall-clock time of the submission; a query may take the spill space of later ones
 */
public record QueryOwner(String user, ResourceGroup group, int application, int connection, long submissionMicros) {
    /** The owner of work that all users share, such as the build of a table's image. */
    public static final QueryOwner SYSTEM = new QueryOwner("", ResourceGroup.DEFAULT, 0, 0, 0);

    /** The owner of shared work that no query waits for, such as the images of an unpublished table version. */
    public static final QueryOwner BACKGROUND = new QueryOwner(
            Workload.BACKGROUND_GROUP,
            new ResourceGroup(
                    Workload.BACKGROUND_GROUP,
                    1,
                    ResourceGroup.QueryClass.BATCH,
                    Integer.MAX_VALUE,
                    Long.MAX_VALUE,
                    Long.MAX_VALUE,
                    Long.MAX_VALUE,
                    ResourceGroup.DEFAULT.maxRunTime()),
            0,
            0,
            Long.MAX_VALUE);

    /** Identifies the clock of {@link #submissionMicros}, which never goes back. */
    public static final long CLOCK_ID = UUID.randomUUID().getLeastSignificantBits();

    private static final long CLOCK_OFFSET_MICROS = 1000 * System.currentTimeMillis() - System.nanoTime() / 1000;

    /** Bounds the cost of {@link #hashStatement}, which runs on event loops. */
    private static final int MAX_HASHED_LENGTH = 4096;

    /** Returns the wall-clock time without the steps of the clock since this process has started. */
    static long readClockMicros() {
        return CLOCK_OFFSET_MICROS + System.nanoTime() / 1000;
    }

    /** Returns {@code workload} with the current age of the query, if a client has submitted it. */
    public Workload addAge(Workload workload) {
        long ageMicros = readClockMicros() - submissionMicros;
        return submissionMicros == 0 || ageMicros < 0 ? workload : workload.withAge(CLOCK_ID, 1000 * ageMicros);
    }

    /** Returns the shape of a SQL text: a hash that ignores strings, numbers and the lengths of their lists. */
    public static int hashStatement(String sql) {
        int hash = 0;
        boolean isInString = false;
        for (int index = 0; index < Math.min(sql.length(), MAX_HASHED_LENGTH); index++) {
            char character = sql.charAt(index);
            if (character == '\'') {
                isInString = !isInString;
            } else if (!isInString && (Character.isLetter(character) || "*(<=>".indexOf(character) >= 0)) {
                hash = 31 * hash + character;
            }
        }
        return hash;
    }

    /** Returns whether the user has not submitted a statement of this shape before. */
    boolean isAdHoc() {
        return application == 0;
    }

    /** Returns a value that is equal for the owners of one user's application. */
    Object getApplicationKey() {
        return List.of(user, application);
    }

    UsageLedger.Account openAccount(UsageLedger ledger) {
        return ledger.openAccount(user, group.priority(), application);
    }
}
