package dev.zaffre.sql.parser;

import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;

/** The direction of an item of ORDER BY. */
public record Direction(boolean descending, boolean nullsFirst) {
    static final Set<SqlKind> KINDS = Set.of(SqlKind.DESCENDING, SqlKind.NULLS_FIRST, SqlKind.NULLS_LAST);

    static Direction of(SqlNode item) {
        return switch (item.getKind()) {
            case DESCENDING -> new Direction(true, true);
            case NULLS_FIRST, NULLS_LAST ->
                new Direction(of(((SqlCall) item).operand(0)).descending, item.getKind() == SqlKind.NULLS_FIRST);
            default -> new Direction(false, false);
        };
    }

    /** Returns {@code item} without its direction. */
    static SqlNode getKey(SqlNode item) {
        return item instanceof SqlCall direction && item.isA(KINDS) ? getKey(direction.operand(0)) : item;
    }
}
