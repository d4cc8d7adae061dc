package dev.zaffre.sql.binder;

import dev.zaffre.plan.MaterializedView;
import dev.zaffre.plan.access.Authorizer;
import dev.zaffre.plan.access.Privilege;
import dev.zaffre.plan.access.Rights;
import dev.zaffre.plan.access.Securable;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.ViewBarriers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Checks the relations and columns that a statement names, before any rewrite can replace them. */
final class AccessChecker {
    private final ColumnRegistry columns;

    /** The relations that the statement has read so far, also inside views. */
    private final List<Securable> readRelations = new ArrayList<>();

    private Authorizer authorizer;

    AccessChecker(Authorizer authorizer, ColumnRegistry columns) {
        this.authorizer = authorizer;
        this.columns = columns;
    }

    /** Returns {@code rows} of {@code relation}, if any of its columns may be read. Reading one of the others then fails. */
    QueryResult requireRead(Securable relation, QueryResult rows) {
        authorizer.requireColumnPrivilege(Privilege.SELECT, relation, List.of());
        readRelations.add(relation);
        Rights rights = authorizer.getRights(relation);
        if (!rights.hasPrivilege(Privilege.SELECT, null)) {
            Authorizer reader = authorizer;
            for (int index = 0; index < rows.names().size(); index++) {
                String name = rows.names().get(index);
                if (!rights.hasPrivilege(Privilege.SELECT, name)) {
                    columns.forbidColumn(
                            rows.rows().fields().get(index),
                            () -> reader.createDenial(Privilege.SELECT, relation, name));
                }
            }
        }
        return rows;
    }

    /** Binds the definition of {@code view} with the privileges of its owner, and hides the rows that it excludes from other readers. */
    QueryResult bindAsOwner(Securable view, Supplier<QueryResult> binding) {
        Authorizer reader = authorizer;
        reader.requireColumnPrivilege(Privilege.SELECT, view, List.of());
        int earlierCount = readRelations.size();
        authorizer = reader.switchToOwner(view);
        try {
            QueryResult result = binding.get();
            return readRelations.stream()
                            .skip(earlierCount)
                            .allMatch(source -> reader.hasPrivilege(Privilege.SELECT, source))
                    ? result
                    : result.withRows(result.rows()
                            .withRelation(ViewBarriers.addBarrier(result.rows().relation(), columns)));
        } finally {
            authorizer = reader;
        }
    }

    /** A materialized view is always current, so its owner must still be allowed to read its tables. */
    void requireSources(MaterializedView view) {
        authorizer.requireColumns(view.definition());
        view.tables().forEach(table -> readRelations.add(Securable.ofTable(table)));
    }
}
