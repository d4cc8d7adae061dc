package dev.zaffre.sql.binder;

import com.google.common.base.CaseFormat;
import com.google.common.collect.Maps;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.PropertyResources;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.sql.binder.SystemCatalog.ConstantTable;
import dev.zaffre.sql.function.FunctionBinder;
import dev.zaffre.sql.function.TypeName;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The definition of a relation in {@code pg_catalog}, {@code information_schema} or {@code system}. */
public record SystemRelation(String schemaName, String name, List<Column> columns, List<Literal> defaultRow) {
    public static final String PG_CATALOG = "pg_catalog";

    private static final Map<String, SystemRelation> RELATIONS_BY_NAME = new TreeMap<>(Maps.transformEntries(
            PropertyResources.loadResource(SystemRelation.class, "relations.properties"),
            SystemRelation::parseDefinition));

    public static Collection<SystemRelation> listRelations() {
        return RELATIONS_BY_NAME.values();
    }

    /** A name without a schema is in {@code pg_catalog}. */
    public static @Nullable SystemRelation findRelation(@Nullable String schemaName, String name) {
        // Trino has its queries and nodes in system.runtime.
        String actualSchema =
                "runtime".equalsIgnoreCase(schemaName) ? "system" : Objects.requireNonNullElse(schemaName, PG_CATALOG);
        return RELATIONS_BY_NAME.get((actualSchema + "." + name).toLowerCase(Locale.ROOT));
    }

    /** Returns whether no user may create a schema with {@code name}. */
    public static boolean isReservedSchema(String name) {
        String lowerCaseName = name.toLowerCase(Locale.ROOT);
        return lowerCaseName.startsWith("pg_")
                || Set.of("information_schema", "system").contains(lowerCaseName);
    }

    /** Each of {@code rows} has the values of {@code columnNames}, which spaces separate. Other columns have their default. */
    public ConstantTable createTable(String columnNames, Stream<? extends List<?>> rows) {
        return createGroupedTable(columnNames, "", rows.map(GroupedRows.Group::ofRow));
    }

    public ConstantTable createGroupedTable(
            String groupColumnNames, String rowColumnNames, Stream<GroupedRows.Group> groups) {
        return new ConstantTable(columns, new GroupedRows(this, groupColumnNames, rowColumnNames, groups));
    }

    /** Each component of {@code records} is the column of its name in snake case. A TIMESTAMPTZ is in microseconds. */
    public ConstantTable convertRecords(List<? extends Record> records) {
        if (records.isEmpty()) {
            return createTable("", Stream.empty());
        }
        List<RecordComponent> components = List.of(records.getFirst().getClass().getRecordComponents());
        return createTable(
                components.stream()
                        .map(component -> CaseFormat.LOWER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, component.getName()))
                        .collect(Collectors.joining(" ")),
                records.stream().map(record -> readComponents(components, record)));
    }

    private static List<?> readComponents(List<RecordComponent> components, Record record) {
        List<@Nullable Object> values = new ArrayList<>();
        Set<String> unknownNames = record instanceof IncompleteRow row ? row.listUnknownComponents() : Set.of();
        for (RecordComponent component : components) {
            try {
                values.add(
                        unknownNames.contains(component.getName())
                                ? null
                                : component.getAccessor().invoke(record));
            } catch (ReflectiveOperationException e) {
                throw new LinkageError("Cannot read " + component, e);
            }
        }
        return values;
    }

    public ConstantTable createSingleRowTable(String columnNames, Object... values) {
        return createTable(columnNames, Stream.of(List.of(values)));
    }

    public static SystemRelation parseDefinition(String qualifiedName, String definition) {
        List<Column> columns = new ArrayList<>();
        List<Literal> defaultRow = new ArrayList<>();
        for (String column : definition.split(", ", -1)) {
            String[] fields = column.split("[ =]", 3);
            Type type = Objects.requireNonNullElseGet(
                    Type.OID_ALIASES.get(fields[1]), () -> FunctionBinder.resolveType(new TypeName(fields[1])));
            columns.add(new Column(fields[0], type));
            Literal value =
                    new Literal(type, fields.length == 3 ? fields[2] : type.equals(Type.BOOLEAN) ? "false" : null);
            defaultRow.add(Literal.of(type, value.getValue()));
        }
        String[] names = qualifiedName.split("\\.", 2);
        return new SystemRelation(names[0], names[1], List.copyOf(columns), List.copyOf(defaultRow));
    }
}
