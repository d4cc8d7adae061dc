package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;
import static dev.zaffre.sql.logical.SqlErrors.createUnsupportedError;

import dev.zaffre.plan.Expression;
import dev.zaffre.sql.ast.Identifier;
import dev.zaffre.sql.ast.QualifiedName;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.SqlExpression.ColumnName;
import dev.zaffre.sql.ast.SqlExpression.Star;
import dev.zaffre.sql.binder.Names.Matching;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The columns and WITH queries that one part of a statement can name, including those of the enclosing queries. */
final class Scope {
    private static final Map<String, String> FUNCTIONS_BY_KEYWORD =
            Map.of("user", "current_user", "localtime", "localtime");

    /** A column, and the scope that provides it. */
    record Resolution(Scope scope, Field field) {}

    private final @Nullable Scope parent;
    private final Namespace namespace;

    /** For a join condition, the tables before a comma. PostgreSQL hides them, so every other column has priority. */
    private final Namespace fallback;

    private final @Nullable WithDefinition withDefinition;
    private final Map<String, Optional<Resolution>> resolutionsByName = new HashMap<>();

    /** The fields of the names that stand for the columns of a star. */
    private final IdentityHashMap<ColumnName, Field> expandedFields = new IdentityHashMap<>(0);

    /** Present once the rows are grouped. It gives the group key of a field, or null if that is no key. */
    private @Nullable Function<Field, @Nullable Expression> groupKeyFinder;

    private int readCount;

    private Scope(
            @Nullable Scope parent, Namespace namespace, Namespace fallback, @Nullable WithDefinition withDefinition) {
        this.parent = parent;
        this.namespace = namespace;
        this.fallback = fallback;
        this.withDefinition = withDefinition;
    }

    static Scope createRoot() {
        return new Scope(null, Namespace.EMPTY, Namespace.EMPTY, null);
    }

    Scope createChild(Namespace names) {
        return createChild(names, Namespace.EMPTY);
    }

    Scope createChild(Namespace names, Namespace fallbackNames) {
        return new Scope(this, names, fallbackNames, null);
    }

    Scope createChild(WithDefinition definition) {
        return new Scope(this, Namespace.EMPTY, Namespace.EMPTY, definition);
    }

    @Nullable
    WithDefinition findWithQuery(String name, Matching matching) {
        List<WithDefinition> definitions = new ArrayList<>();
        for (Scope scope = this; scope != null; scope = scope.parent) {
            if (scope.withDefinition != null) {
                definitions.add(scope.withDefinition);
            }
        }
        List<WithDefinition> matches = matching.select(
                definitions, definition -> definition.syntax.name().text(), name);
        return matches.isEmpty() ? null : matches.getFirst();
    }

    /** Returns a name for each column of {@code star} that has a SQL type, which resolves to that column even if others share the name. */
    List<ColumnName> expandStar(Star star) {
        List<ColumnName> names = new ArrayList<>();
        ResolvedTable table = star.table() == null ? null : resolveTable(star.table());
        for (Field field : table == null ? namespace.fields() : table.table().fields()) {
            if (!field.hasSqlType) {
                continue;
            }
            names.add(new ColumnName(new QualifiedName(star.position(), field.name)));
            (table == null ? this : table.scope()).expandedFields.put(names.getLast(), field);
        }
        return names;
    }

    /** Returns a name for the {@link Namespace.Table#rowMarker} of {@code tableName}. */
    ColumnName expandRowMarker(QualifiedName tableName) {
        ResolvedTable table = resolveTable(tableName);
        Field marker = table.table().rowMarker();
        if (marker == null) {
            throw createUnsupportedError(
                    tableName.position(), "Counting the rows of an enclosing query is not supported");
        }
        ColumnName name = new ColumnName(new QualifiedName(tableName.position(), marker.name));
        table.scope().expandedFields.put(name, marker);
        return name;
    }

    Resolution resolve(ColumnName column) {
        for (Scope scope = this; scope != null; scope = scope.parent) {
            Field field = scope.expandedFields.isEmpty() ? null : scope.expandedFields.get(column);
            if (field != null) {
                return new Resolution(scope, field);
            }
        }
        List<Identifier> parts = column.name().parts();
        Identifier name = parts.getLast();
        if (parts.size() == 1) {
            return findColumn(name)
                    .orElseThrow(
                            () -> createInvalidError(name.position(), "Column '" + name + "' not found in any table"));
        }
        ResolvedTable table = resolveTable(new QualifiedName(parts.subList(0, parts.size() - 1)));
        Field field = Names.findSingle(
                Names.selectBestMatches(table.table().fields(), candidate -> candidate.name, name.text()),
                "Column",
                name);
        if (field == null) {
            throw createInvalidError(
                    name.position(),
                    "Column '" + name + "' not found in table '" + table.table().name() + "'");
        }
        return new Resolution(table.scope(), field);
    }

    /** Returns the function that {@code node} calls if it is a keyword such as {@code user}, and no column has that name. */
    @Nullable
    String findKeywordFunction(SqlExpression node) {
        Identifier name = Syntax.findSimpleName(node);
        return name != null
                        && FUNCTIONS_BY_KEYWORD.containsKey(name.text())
                        && findColumn(name).isEmpty()
                ? FUNCTIONS_BY_KEYWORD.get(name.text())
                : null;
    }

    Optional<Resolution> findColumn(Identifier name) {
        return resolutionsByName.computeIfAbsent(
                name.text(),
                _ -> searchColumn(name, scope -> scope.namespace)
                        .or(() -> searchColumn(name, scope -> scope.fallback)));
    }

    /** Returns whether the FROM clause of this scope itself has a column with {@code name}. */
    boolean hasOwnColumn(Identifier name, Matching matching) {
        return !matching.select(namespace.fields(), field -> field.name, name.text())
                .isEmpty();
    }

    private Optional<Resolution> searchColumn(Identifier name, Function<Scope, Namespace> getNamespace) {
        for (Matching matching : Matching.values()) {
            for (Scope scope = this; scope != null; scope = scope.parent) {
                Field field = getNamespace.apply(scope).findField(name, matching);
                if (field != null) {
                    refuseHiddenStoredColumn(name, scope);
                    return Optional.of(new Resolution(scope, field));
                }
            }
        }
        return Optional.empty();
    }

    /** An unquoted {@code Id} is {@code id}, which would silently turn a stored column "Id" into one of {@code provider}. */
    private void refuseHiddenStoredColumn(Identifier name, Scope provider) {
        for (Scope scope = this; scope != null && !scope.equals(provider); scope = scope.parent) {
            for (Field field :
                    Matching.IGNORING_CASE.select(scope.namespace.fields(), other -> other.name, name.text())) {
                if (field.hasStoredName) {
                    throw createInvalidError(
                            name.position(),
                            "Column '" + name + "' is ambiguous: an enclosing query has that name, and this one has \""
                                    + field.name + "\". Qualify it with its table");
                }
            }
        }
    }

    private record ResolvedTable(Scope scope, Namespace.Table table) {}

    private ResolvedTable resolveTable(QualifiedName name) {
        for (boolean readsFallback : List.of(false, true)) {
            for (Matching matching : Matching.values()) {
                for (Scope scope = this; scope != null; scope = scope.parent) {
                    Namespace.Table table =
                            (readsFallback ? scope.fallback : scope.namespace).findTable(name, matching);
                    if (table != null) {
                        return new ResolvedTable(scope, table);
                    }
                }
            }
        }
        throw createInvalidError(name.position(), "Table '" + name + "' not found");
    }

    /** Returns the value of {@code column}, which must be a group key if the query that provides it is grouped by now. */
    Expression readColumn(ColumnName column) {
        Resolution resolution = resolve(column);
        resolution.field().requireReadable();
        Scope provider = resolution.scope();
        provider.readCount++;
        Expression value = provider.groupKeyFinder == null
                ? resolution.field().value
                : provider.groupKeyFinder.apply(resolution.field());
        if (value == null) {
            throw createInvalidError(column.position(), "Expression '" + column.name() + "' is not being grouped");
        }
        return value;
    }

    void setGroupKeys(Function<Field, @Nullable Expression> finder) {
        groupKeyFinder = finder;
    }

    /** Returns how often a column of this scope has been read. */
    int getReadCount() {
        return readCount;
    }

    /** Returns how often a column of this or an enclosing scope has been read. */
    int countVisibleReads() {
        int count = 0;
        for (Scope scope = this; scope != null; scope = scope.parent) {
            count += scope.readCount;
        }
        return count;
    }
}
