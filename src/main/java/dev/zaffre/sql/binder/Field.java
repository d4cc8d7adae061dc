package dev.zaffre.sql.binder;

import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Expression;
import dev.zaffre.sql.logical.ColumnRegistry;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A column of a FROM clause. Two fields are different columns even if they have the same name and value. */
final class Field {
    final String name;
    final Expression value;

    /** Whether the letter case of the name comes from a stored table instead of the statement. */
    final boolean hasStoredName;

    /** False for a stored column of a nested or otherwise unsupported type. */
    final boolean hasSqlType;

    private final @Nullable Supplier<ZaffreException> denial;

    Field(String name, Expression value, ColumnRegistry columns) {
        this.name = name;
        this.value = value;
        ColumnRegistry.Origin origin = columns.findOrigin(value);
        this.hasStoredName = origin != null && origin.column().name().equals(name);
        this.hasSqlType = origin == null || origin.column().type() != null;
        this.denial = columns.findDenial(value);
    }

    /** Throws PERMISSION_DENIED if the user may not read the column. */
    void requireReadable() {
        if (denial != null) {
            throw denial.get();
        }
    }
}
