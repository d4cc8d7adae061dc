package dev.zaffre.sql.binder;

import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relations;
import java.util.List;

/** A relation, and the column that holds each field of the Calcite node that it stands for. */
record BoundRelation(Relation relation, List<ColumnReference> fields) {
    BoundRelation removeOrder() {
        return new BoundRelation(Relations.removeOrder(relation), fields);
    }
}
