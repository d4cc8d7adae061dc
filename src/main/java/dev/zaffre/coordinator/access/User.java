package dev.zaffre.coordinator.access;

import dev.zaffre.table.transaction.CatalogAccess;

/** An authenticated client. */
public record User(String name, boolean isAdministrator) {
    /** Every client of a coordinator that has no users file. */
    public static final User ANONYMOUS = new User(CatalogAccess.ANONYMOUS_NAME, true);

    /** Returns whether this user may see, read and cancel the queries of {@code owner}. */
    public boolean canAccess(User owner) {
        return isAdministrator || name.equals(owner.name);
    }
}
