package dev.zaffre.table.write;

import dev.zaffre.plan.access.Authorizer;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.transaction.CatalogAccess;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The privileges of the owners of tables. A cluster_join needs them, because a table's row order reveals that of its dimension. */
public final class OwnerAuthorizers {
    private volatile Supplier<Map<String, Boolean>> getAdministratorFlags = Map::of;

    /** The map is by user name, and is empty without a users file. */
    public void setAdministratorFlags(Supplier<Map<String, Boolean>> getFlags) {
        getAdministratorFlags = getFlags;
    }

    /** {@code owner} is absent for a table of the table command. */
    public Authorizer createAuthorizer(@Nullable String owner, TableSet tables) {
        CatalogAccess rules = new CatalogAccess(tables, getAdministratorFlags.get());
        return owner == null
                        || owner.equals(CatalogAccess.ANONYMOUS_NAME)
                        || rules.isAdministratorByUser().isEmpty()
                ? Authorizer.createUnrestricted()
                : new Authorizer(rules.getPrincipal(owner), rules);
    }
}
