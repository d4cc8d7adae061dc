package dev.zaffre.sql.system;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.PropertyResources;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.sql.binder.SystemCatalog.ConstantTable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The definition of a relation in {@code pg_catalog} or {@code information_schema}. */
record SystemRelation(String schemaName, String name, List<Column> columns, List<Literal> defaultRow) {
    private static final Map<String, Type> TYPES_BY_NAME = Map.of(
            "boolean",
            Type.BOOLEAN,
            "smallint",
            Type.SMALLINT,
            "integer",
            Type.INTEGER,
            "bigint",
            Type.BIGINT,
            "real",
            Type.REAL,
            "text",
            Type.VARCHAR,
            "timestamptz",
            Type.TIMESTAMPTZ);
    private static final Map<String, SystemRelation> RELATIONS_BY_NAME = new TreeMap<>(Maps.transformEntries(
            PropertyResources.loadResource(PostgresCatalog.class, "relations.properties"),
            SystemRelation::parseDefinition));

    static Collection<SystemRelation> listRelations() {
        return RELATIONS_BY_NAME.values();
    }

    static @Nullable SystemRelation findRelation(String schemaName, String name) {
        return RELATIONS_BY_NAME.get((schemaName + "." + name).toLowerCase(Locale.ROOT));
    }

    /** Each of {@code rows} has the values of {@code columnNames}, which spaces separate. Other columns have their default. */
    ConstantTable createTable(String columnNames, Stream<? extends List<?>> rows) {
        List<String> allNames = Lists.transform(columns, Column::name);
        int[] indexes =
                Stream.of(columnNames.split(" ")).mapToInt(allNames::indexOf).toArray();
        return new ConstantTable(
                columns, rows.map(values -> createRow(indexes, values)).toList());
    }

    ConstantTable createSingleRowTable(String columnNames, Object... values) {
        return createTable(columnNames, Stream.of(List.of(values)));
    }

    private List<Literal> createRow(int[] columnIndexes, List<?> values) {
        List<Literal> row = new ArrayList<>(defaultRow);
        for (int index = 0; index < columnIndexes.length; index++) {
            row.set(
                    columnIndexes[index],
                    Literal.of(columns.get(columnIndexes[index]).type(), values.get(index)));
        }
        return row;
    }

    private static SystemRelation parseDefinition(String qualifiedName, String definition) {
        List<Column> columns = new ArrayList<>();
        List<Literal> defaultRow = new ArrayList<>();
        for (String column : definition.split(", ", -1)) {
            String[] fields = column.split("[ =]", 3);
            Type element = requireNonNull(TYPES_BY_NAME.get(fields[1].replace("[]", "")), column);
            Type type = fields[1].endsWith("[]") ? element.toArrayType() : element;
            columns.add(new Column(fields[0], type));
            Literal value =
                    new Literal(type, fields.length == 3 ? fields[2] : type.equals(Type.BOOLEAN) ? "false" : null);
            defaultRow.add(Literal.of(type, value.getValue()));
        }
        String[] names = qualifiedName.split("\\.", 2);
        return new SystemRelation(names[0], names[1], List.copyOf(columns), List.copyOf(defaultRow));
    }
}
