package dev.zaffre.sql.write;

import static dev.zaffre.sql.logical.Scalars.createPredicate;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.access.Catalog;
import dev.zaffre.sql.ast.TypeReference;
import dev.zaffre.sql.ast.WriteStatement.ColumnDefinition;
import dev.zaffre.sql.binder.Binder;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.write.WritePlan.NewColumn;
import java.util.List;

/**
 * Decides the types of new columns. As in PostgreSQL, a column of CREATE TABLE AS has a scale or a length only if it copies a
 * column or a cast that declares one. The scale that the planner derives for an expression would round the later rows.
 */
record ColumnDeclarations(Catalog catalog, ColumnRegistry columns) {
    private static final int MICROSECOND_DIGIT_COUNT = 6;
    private static final int NUMERIC_DIGIT_COUNT = 34;

    /** Returns the column of {@code definition}, or throws if no write could enforce its type. */
    static NewColumn declareColumn(ColumnDefinition definition) {
        TypeReference reference = definition.type();
        Type type = Binder.resolveType(reference);
        Type scalarType = getScalarType(type);
        int maxLength = scalarType.equals(Type.VARCHAR) ? reference.getLeadingModifier() : 0;
        if (scalarType.equals(Type.VARCHAR) && !reference.modifiers().isEmpty() && maxLength < 1) {
            throw reference
                    .position()
                    .createError(ErrorCode.INVALID_SQL, "The length of a string type must be at least 1");
        }
        if (List.of(Type.TIME, Type.TIMESTAMP, Type.TIMESTAMPTZ, Type.INTERVAL).contains(scalarType)
                && (reference.intervalField() != null
                        || reference.modifiers().stream().anyMatch(count -> count < MICROSECOND_DIGIT_COUNT))) {
            throw reference
                    .position()
                    .createError(
                            ErrorCode.UNSUPPORTED,
                            "A column of type " + type + " keeps microseconds; omit its precision and its fields");
        }
        return new NewColumn(new Column(definition.name().text(), type), definition.isNotNull(), maxLength);
    }

    /** Returns the column for the {@code output} of a query that was bound with {@link ColumnRegistry#trackModifiers}. */
    NewColumn deriveColumn(String name, ColumnReference output) {
        Type type = output.type();
        Type scalarType = getScalarType(type);
        int modifier = findModifier(output);
        if (scalarType.kind() == Type.Kind.DECIMAL && modifier == 0) {
            type = type.isArray() ? Type.NUMERIC.toArrayType() : Type.NUMERIC;
        }
        return new NewColumn(
                new Column(name, type), /* isNotNull= */ false, scalarType.equals(Type.VARCHAR) ? modifier : 0);
    }

    /** Returns {@code value} with the type of its derived {@code column}. It fails instead of losing a digit. */
    static Expression convertValue(Expression value, Column column) {
        Type type = value.type();
        if (type.equals(column.type())) {
            return value;
        }
        Expression converted = Scalars.cast(value, column.type());
        return getScalarType(type).precision() <= NUMERIC_DIGIT_COUNT
                ? converted
                : Scalars.createCase(
                        createPredicate(ScalarFunction.NOT_EQUAL, Scalars.cast(converted, type), value),
                        Scalars.raise(
                                column.type(),
                                ErrorCode.ARITHMETIC_ERROR,
                                "Column '%s' is a NUMERIC, which has %d significant digits, but a value has more. Cast it to %s"
                                        .formatted(column.name(), NUMERIC_DIGIT_COUNT, type)),
                        converted);
    }

    /** Returns the declared precision or length of {@code value}, or 0 if it has none. */
    private int findModifier(Expression value) {
        int modifier = findOwnModifier(value);
        return columns.listMergedValues(value).stream()
                        .allMatch(other -> other.type().equals(value.type()) && findOwnModifier(other) == modifier)
                ? modifier
                : 0;
    }

    private int findOwnModifier(Expression value) {
        if (value instanceof Expression.Call call && call.function() == ScalarFunction.COALESCE) {
            // It defines a column of a set operation, or one that a full join merges.
            List<Integer> modifiers =
                    call.arguments().stream().map(this::findModifier).distinct().toList();
            return modifiers.size() == 1 ? modifiers.getFirst() : 0;
        }
        if (!(value instanceof ColumnReference column)) {
            return 0;
        }
        Integer recorded = columns.findModifier(column);
        if (recorded != null) {
            return recorded;
        }
        ColumnRegistry.Origin origin = columns.findOrigin(column);
        if (origin != null) {
            Type scalarType = getScalarType(column.type());
            return scalarType.kind() == Type.Kind.DECIMAL
                    ? scalarType.precision()
                    : catalog.getColumnRules(
                                    origin.table().name(), origin.column().name())
                            .maxLength();
        }
        Expression definition = columns.findDefinition(column);
        return definition == null ? 0 : findModifier(definition);
    }

    private static Type getScalarType(Type type) {
        return type.isArray() ? type.getElementType() : type;
    }
}
