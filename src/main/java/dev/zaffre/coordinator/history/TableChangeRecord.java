package dev.zaffre.coordinator.history;

import org.jspecify.annotations.Nullable;

/**
 * A row of {@code system.table_changes}. Its JSON form is stored.
 *
 * @param changedAt microseconds since 1970
 * @param action CREATE, WRITE, REPLACE, DROP, or GRANT for any change of privileges
 * @param rowCount the rows of a stored table after the change
 */
public record TableChangeRecord(
        String changeId,
        long changedAt,
        String userName,
        String tableName,
        String action,
        String statement,
        @Nullable Long previousRowCount,
        @Nullable Long rowCount,
        String coordinatorId) {}
