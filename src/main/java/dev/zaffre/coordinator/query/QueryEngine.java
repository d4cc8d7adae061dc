package dev.zaffre.coordinator.query;

import dev.zaffre.coordinator.admission.QueryOwner;
import dev.zaffre.sql.SqlStatement;

/** Plans and executes queries on behalf of the {@code QueryRegistry}. */
public interface QueryEngine {
    /** Plans {@code statement}, or throws a ZaffreException. It is called on several planning threads at once. */
    PreparedQuery prepare(SqlStatement statement, QueryOwner owner);
}
