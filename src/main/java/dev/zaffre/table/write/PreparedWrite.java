package dev.zaffre.table.write;

import dev.zaffre.table.transaction.Operation;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * A statement whose files are stored.
 *
 * @param lockName the table to which it commits, or the empty string
 * @param rowCount valid once {@code operation} is staged or committed
 */
record PreparedWrite(Operation operation, String lockName, LongSupplier rowCount) {
    PreparedWrite(Operation operation) {
        this(operation, "", () -> 0);
    }

    Set<String> listLockNames() {
        return lockName.isEmpty() ? Set.of() : Set.of(lockName);
    }
}
