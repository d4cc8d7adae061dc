package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;
import static dev.zaffre.sql.logical.SqlErrors.createUnsupportedError;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.RelationName;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.access.Catalog;
import dev.zaffre.sql.ast.Identifier;
import dev.zaffre.sql.ast.Position;
import dev.zaffre.sql.ast.QualifiedName;
import dev.zaffre.sql.ast.WriteStatement;
import dev.zaffre.sql.function.Session;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the schemas, tables and views of {@code catalog} by their names in the SQL of {@code session}. */
public record TableResolver(Catalog catalog, Session session) {
    private static final String DATABASE_NAME = "zaffre";
    private static final String TEMPORARY_SCHEMA_ALIAS = "pg_temp";
    private static final Pattern NEW_NAME = Pattern.compile("[^/\\p{Cntrl}]{1,128}");

    /** Group 1 is a quoted name, in which a quote is doubled. Any other name ends at a comma. */
    private static final Pattern PATH_ELEMENT = Pattern.compile("\"((?:[^\"]++|\"\")*+)\"|[^,\\s\"][^,]*+");

    /** Returns the readable table or view with {@code name}, or throws an {@link UnknownTableException}. */
    public TableSchema resolveTable(QualifiedName name) {
        TableSchema table = findTable(name);
        if (table == null) {
            throw createUnknownTableError(name);
        }
        requireReadable(table);
        return table;
    }

    /** Returns null for a name that denotes a system relation. As in PostgreSQL, a search path without {@code pg_catalog} starts with it. */
    public @Nullable TableSchema findTable(QualifiedName name) {
        if (name.getSimpleName().contains("/") || !isInDatabase(name)) {
            return null;
        }
        String qualifier = name.findQualifier();
        if (qualifier != null) {
            return isSystemRelation(name) ? null : findInSchema(expandAlias(qualifier), name);
        }
        List<String> path = listPathNames(session);
        if (isSystemRelation(name)) {
            path = path.subList(0, Math.max(0, path.indexOf("pg_catalog")));
        }
        TableSchema table = findInSchema(session.findTemporarySchema(), name);
        // An exact match wins over another letter case in an earlier schema.
        for (Iterator<String> schemas = path.iterator(); !hasExactName(table, name) && schemas.hasNext(); ) {
            TableSchema later = findInSchema(expandAlias(schemas.next()), name);
            table = table == null || hasExactName(later, name) ? later : table;
        }
        return table;
    }

    private static boolean hasExactName(@Nullable TableSchema table, QualifiedName name) {
        return table != null && RelationName.parseKey(table.name()).simpleName().equals(name.getSimpleName());
    }

    /** Returns the spelling of an existing schema that the session may name. */
    public @Nullable String findSchema(String name) {
        String expanded = expandAlias(name);
        return listSchemas().stream()
                .filter(schema -> schema.equalsIgnoreCase(expanded))
                .findFirst()
                .orElse(null);
    }

    /** Returns {@code public}, the schemas of CREATE SCHEMA, and the session's own temporary one. */
    public List<String> listSchemas() {
        return Stream.concat(
                        Stream.of(RelationName.PUBLIC_SCHEMA),
                        catalog.listSchemaNames().stream().filter(this::isVisibleSchema))
                .toList();
    }

    /** Returns the existing schemas of {@code search_path}. The first one gets the new relations. */
    public List<String> listSearchedSchemas() {
        return listPathNames(session).stream()
                .map(this::findSchema)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }

    /** Returns the tables and views, without the temporary ones of other sessions. */
    public List<TableSchema> listTables() {
        return catalog.listTables().stream()
                .filter(table ->
                        isVisibleSchema(RelationName.parseKey(table.name()).schemaName()))
                .toList();
    }

    /** Returns the name that CREATE gives a relation, or throws if its schema does not exist. */
    public RelationName resolveNewName(QualifiedName name, boolean isTemporary) {
        String simpleName = requireValidName(name.parts().getLast());
        String qualifier = name.findQualifier();
        if (isTemporary || isTemporaryName(name) || (qualifier == null && searchesTemporarySchemaFirst())) {
            String schemaName = session.findTemporarySchema();
            if (qualifier != null && !isTemporaryName(name)) {
                throw createInvalidError(
                        name.position(), "A temporary table or view cannot be created in the schema " + qualifier);
            }
            if (schemaName == null) {
                throw createUnsupportedError(name.position(), "A temporary table or view needs a PostgreSQL session");
            }
            return new RelationName(schemaName, simpleName);
        }
        String schemaName = qualifier == null ? Iterables.getFirst(listSearchedSchemas(), null) : findSchema(qualifier);
        if (schemaName == null || !isInDatabase(name)) {
            throw createInvalidError(
                    name.position(),
                    qualifier == null
                            ? "No schema of the search_path '" + session.getSearchPath() + "' exists"
                            : "The schema of '" + name + "' does not exist in the database " + DATABASE_NAME);
        }
        return requireUserName(new RelationName(schemaName, simpleName), name.position());
    }

    /** Returns whether the {@code search_path} of {@code session} may make a new relation temporary, whichever schemas exist. */
    public static boolean mayDefaultToTemporarySchema(Session session) {
        return listPathNames(session).stream()
                .takeWhile(name -> !name.equals(RelationName.PUBLIC_SCHEMA))
                .anyMatch(TEMPORARY_SCHEMA_ALIAS::equals);
    }

    /** The temporary schema counts as existing before its first relation creates it. */
    private boolean searchesTemporarySchemaFirst() {
        return listPathNames(session).stream()
                .filter(name -> name.equals(TEMPORARY_SCHEMA_ALIAS) || findSchema(name) != null)
                .limit(1)
                .anyMatch(TEMPORARY_SCHEMA_ALIAS::equals);
    }

    /** Returns {@code name}, or throws if it denotes a system relation. */
    public static RelationName requireUserName(RelationName name, Position position) {
        if (SystemRelation.findRelation(name.schemaName(), name.simpleName()) != null) {
            throw createInvalidError(position, "The name " + name + " is reserved for a system relation");
        }
        return name;
    }

    public static boolean isTemporaryName(QualifiedName name) {
        return TEMPORARY_SCHEMA_ALIAS.equals(name.findQualifier());
    }

    public static boolean createsTemporaryRelation(WriteStatement statement) {
        return switch (statement) {
            case WriteStatement.CreateTable create -> create.isTemporary() || isTemporaryName(create.name());
            case WriteStatement.CreateTableAs create -> create.isTemporary() || isTemporaryName(create.name());
            case WriteStatement.CreateView create -> create.isTemporary() || isTemporaryName(create.name());
            default -> false;
        };
    }

    /** Returns the text of the name of a new schema or relation. */
    public static String requireValidName(Identifier name) {
        if (!NEW_NAME.matcher(name.text()).matches()) {
            throw name.position()
                    .createError(
                            ErrorCode.INVALID_REQUEST,
                            "Invalid name '" + name + "': expected 1 to 128 characters without a slash");
        }
        return name.text();
    }

    public static UnknownTableException createUnknownTableError(QualifiedName name) {
        return new UnknownTableException(
                name.position(),
                "Table '" + name + "' not found"
                        + (isSystemRelation(name)
                                ? "; the name denotes a system relation, which only a query can read"
                                : ""));
    }

    private static boolean isSystemRelation(QualifiedName name) {
        return SystemRelation.findRelation(name.findQualifier(), name.getSimpleName()) != null;
    }

    static void requireReadable(TableSchema table) {
        String failure = table.failure();
        if (failure != null) {
            throw new ZaffreException(
                    table.lookupKey() == null ? ErrorCode.DATA_CORRUPT : ErrorCode.INVALID_SQL, failure);
        }
    }

    @Nullable
    TableSchema findByKey(String key, QualifiedName name) {
        List<TableSchema> tables = catalog.findTables(key);
        return Names.findSingle(
                tables.size() == 1 ? tables : Names.selectBestMatches(tables, TableSchema::name, key),
                "Table",
                name.parts().getLast());
    }

    private @Nullable TableSchema findInSchema(@Nullable String schemaName, QualifiedName name) {
        return schemaName == null || !isVisibleSchema(schemaName.toLowerCase(Locale.ROOT))
                ? null
                : findByKey(new RelationName(schemaName, name.getSimpleName()).getKey(), name);
    }

    private boolean isVisibleSchema(String name) {
        return !RelationName.isTemporarySchema(name) || name.equals(session.findTemporarySchema());
    }

    private String expandAlias(String schemaName) {
        return schemaName.equals(TEMPORARY_SCHEMA_ALIAS)
                ? requireNonNullElse(session.findTemporarySchema(), schemaName)
                : schemaName;
    }

    private static List<String> listPathNames(Session session) {
        String path = session.getSearchPath();
        return path.equals(RelationName.PUBLIC_SCHEMA)
                ? List.of(path)
                : PATH_ELEMENT
                        .matcher(path)
                        .results()
                        .map(match -> match.group(1) == null
                                ? match.group().strip()
                                : match.group(1).replace("\"\"", "\""))
                        .map(name -> name.equals("$user") ? session.user() : name)
                        .toList();
    }

    /** A client may also use the database name with which it has connected. */
    private boolean isInDatabase(QualifiedName name) {
        List<Identifier> parts = name.parts();
        String database = parts.getFirst().text();
        return parts.size() < 3
                || (parts.size() == 3
                        && (DATABASE_NAME.equalsIgnoreCase(database)
                                || database.equals(session.settings().get("database"))));
    }
}
