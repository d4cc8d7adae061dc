package dev.zaffre.coordinator.access;

import dev.zaffre.table.transaction.CatalogAccess;
import org.jspecify.annotations.Nullable;

/** An authenticated client. {@code tokenDigest} is absent unless it has sent a token. */
public record User(
        String name, boolean isAdministrator, @Nullable String tokenDigest) {
    /** Every client of a coordinator that has no users file. */
    public static final User ANONYMOUS = new User(CatalogAccess.ANONYMOUS_NAME, true);

    public User(String name, boolean isAdministrator) {
        this(name, isAdministrator, null);
    }

    /** Returns whether this user may see, read and cancel the queries of {@code owner}. */
    public boolean canAccess(User owner) {
        return isAdministrator || name.equals(owner.name);
    }
}
