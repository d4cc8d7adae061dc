package dev.zaffre.plan.access;

import dev.zaffre.plan.RelationName;
import dev.zaffre.plan.TableSchema;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** An object on which privileges are granted. {@code name} has the spelling of the catalog. */
public record Securable(Kind kind, String name) {
    public static final Securable DATABASE = new Securable(Kind.DATABASE, "zaffre");
    public static final Securable PUBLIC_SCHEMA = ofSchema("public");

    /** A RELATION is a stored table or a view. */
    public enum Kind {
        DATABASE,
        SCHEMA,
        RELATION,
        LOOKUP_TABLE
    }

    public static Securable ofSchema(String name) {
        return new Securable(Kind.SCHEMA, name);
    }

    public static Securable ofRelation(String name) {
        return new Securable(Kind.RELATION, name);
    }

    public static Securable ofTable(TableSchema table) {
        return new Securable(table.lookupKey() == null ? Kind.RELATION : Kind.LOOKUP_TABLE, table.name());
    }

    /** Returns the schema of a table or a view. */
    public @Nullable Securable findSchema() {
        return switch (kind) {
            case RELATION -> ofSchema(RelationName.parseKey(name).schemaName());
            case LOOKUP_TABLE -> PUBLIC_SCHEMA;
            case DATABASE, SCHEMA -> null;
        };
    }

    /** Returns what {@code ALL PRIVILEGES} stands for. */
    public List<Privilege> listPrivileges() {
        return switch (kind) {
            case DATABASE -> List.of(Privilege.CREATE, Privilege.TEMPORARY);
            case SCHEMA -> List.of(Privilege.USAGE, Privilege.CREATE);
            case RELATION ->
                List.of(Privilege.SELECT, Privilege.INSERT, Privilege.UPDATE, Privilege.DELETE, Privilege.TRUNCATE);
            case LOOKUP_TABLE -> List.of(Privilege.SELECT);
        };
    }

    @Override
    public String toString() {
        return kind.name().toLowerCase(Locale.ROOT).replace('_', ' ') + " "
                + (kind == Kind.RELATION ? RelationName.formatKey(name) : name);
    }
}
