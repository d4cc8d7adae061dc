package dev.zaffre.sql.binder;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Catalog;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.sql.ast.Identifier;
import dev.zaffre.sql.ast.QualifiedName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the stored and lookup tables by their names in SQL. */
public final class TableResolver {
    public static final String SCHEMA_NAME = "public";
    private static final String DATABASE_NAME = "zaffre";

    private TableResolver() {}

    /** Returns the readable table with {@code name}, or throws an {@link UnknownTableException}. */
    public static TableSchema resolveTable(Catalog catalog, QualifiedName name) {
        TableSchema table = findTable(catalog, name);
        if (table == null) {
            throw new UnknownTableException(name.position(), "Table '" + name + "' not found");
        }
        requireReadable(table);
        return table;
    }

    static void requireReadable(TableSchema table) {
        String failure = table.failure();
        if (failure != null) {
            throw new ZaffreException(
                    table.lookupKey() == null ? ErrorCode.DATA_CORRUPT : ErrorCode.INVALID_SQL, failure);
        }
    }

    public static boolean isInPublicSchema(QualifiedName name) {
        List<Identifier> parts = name.parts();
        return parts.size() <= 3
                && (parts.size() < 3
                        || DATABASE_NAME.equalsIgnoreCase(parts.getFirst().text()))
                && (parts.size() < 2 || SCHEMA_NAME.equalsIgnoreCase(name.findQualifier()));
    }

    public static @Nullable TableSchema findTable(Catalog catalog, QualifiedName name) {
        List<Identifier> parts = name.parts();
        if (!isInPublicSchema(name)) {
            return null;
        }
        String tableName = name.getSimpleName();
        return Names.findSingle(
                Names.selectBestMatches(catalog.findTables(tableName), TableSchema::name, tableName),
                "Table",
                parts.getLast());
    }
}
