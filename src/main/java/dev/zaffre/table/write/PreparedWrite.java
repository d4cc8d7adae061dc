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
public record PreparedWrite(Operation operation, String lockName, LongSupplier rowCount) {
    public PreparedWrite(Operation operation) {
        this(operation, "", () -> 0);
    }

    public Set<String> listLockNames() {
        return lockName.isEmpty() ? Set.of() : Set.of(lockName);
    }
}
