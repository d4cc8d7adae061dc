package dev.zaffre.table.write;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.SqlState;
import dev.zaffre.execution.expression.text.TextFunction;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.RelationName;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.storage.file.ColumnNames;
import dev.zaffre.table.metadata.TableProperties;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The rows and columns that a write stores, and the conditions that fail it.
 *
 * @param readColumns {@code storedColumns}, followed by those that only {@code conjuncts} read
 */
public record RowFilter(List<Column> storedColumns, List<Column> readColumns, List<Expression> conjuncts) {
    private static final Literal TRUE = Literal.of(Type.BOOLEAN, true);
    private static final Literal FALSE = Literal.of(Type.BOOLEAN, false);

    public static RowFilter keepAllRows(List<Column> columns) {
        return new RowFilter(columns, columns, List.of());
    }

    /** Leaves out the rows for which the filter of {@code removal} is true. */
    RowFilter removeRows(PlanNode.Scan removal) {
        return addCondition(removal, FALSE, TRUE);
    }

    /** Fails with INVALID_REQUEST and {@code message} unless the filter of {@code requirement} is true for every row. */
    public RowFilter requireRows(PlanNode.Scan requirement, String message) {
        return addCondition(
                requirement, TRUE, createFailure(ErrorCode.INVALID_REQUEST, SqlState.DATA_EXCEPTION, message));
    }

    /** Fails with INVALID_VALUE for a row that violates a constraint of {@code target}. */
    public RowFilter enforceConstraints(WriteTarget target) {
        List<Expression> checks = new ArrayList<>(conjuncts);
        for (TableProperties.ColumnConstraint constraint : target.properties().constraints()) {
            Expression value = findColumn(constraint.column()).orElse(new Literal(Type.VARCHAR, null));
            String column = "Column \"%s\" of table %s"
                    .formatted(constraint.column(), RelationName.formatKey(target.tableName()));
            if (constraint.isNotNull()) {
                checks.add(refuseIf(
                        createCondition(ScalarFunction.IS_NULL, value),
                        SqlState.NOT_NULL_VIOLATION,
                        column + " is NOT NULL, but a new row has NULL in it"));
            }
            boolean isArray = value.type().equals(Type.VARCHAR.toArrayType());
            if (constraint.maxLength() > 0 && (isArray || value.type().equals(Type.VARCHAR))) {
                Expression length = isArray
                        ? new Call(
                                ScalarFunction.TEXT_FUNCTION,
                                List.of(value, Literal.of(Type.VARCHAR, TextFunction.MAX_ELEMENT_LENGTH.name())),
                                Type.BIGINT)
                        : new Call(ScalarFunction.LENGTH, List.of(value), Type.BIGINT);
                checks.add(refuseIf(
                        createCondition(
                                ScalarFunction.GREATER_THAN, length, Literal.of(Type.BIGINT, constraint.maxLength())),
                        SqlState.STRING_TOO_LONG,
                        "%s is VARCHAR(%d)%s, but a new row has a longer value"
                                .formatted(column, constraint.maxLength(), isArray ? "[]" : "")));
            }
        }
        return new RowFilter(storedColumns, readColumns, List.copyOf(checks));
    }

    /** Returns the stored column that a table calls {@code name}. An appended file may lack it, or spell it differently. */
    Optional<Expression> findColumn(String name) {
        List<String> names = Lists.transform(storedColumns, Column::name);
        return ColumnNames.findName(names, name)
                .map(names::indexOf)
                .map(index ->
                        new ColumnReference(index, storedColumns.get(index).type()));
    }

    /** Returns the step that emits the stored rows of {@code input}, each followed by {@code addedValues}. */
    PlanNode createStep(PlanNode input, List<Expression> addedValues) {
        if (conjuncts.isEmpty() && addedValues.isEmpty()) {
            return input;
        }
        List<Expression> projections = new ArrayList<>();
        storedColumns.forEach(column -> projections.add(new ColumnReference(projections.size(), column.type())));
        projections.addAll(addedValues);
        return new PlanNode.Project(input, Expressions.combineConjuncts(conjuncts), List.copyOf(projections));
    }

    private RowFilter addCondition(PlanNode.Scan scan, Expression ifTrue, Expression otherwise) {
        List<Column> columns = Stream.concat(readColumns.stream(), scan.columns().stream())
                .distinct()
                .toList();
        Expression condition = Expressions.remapColumns(
                requireNonNullElse(scan.filter(), TRUE),
                index -> columns.indexOf(scan.columns().get(index)));
        Expression conjunct = createCondition(ScalarFunction.CASE, condition, ifTrue, otherwise);
        return new RowFilter(
                storedColumns,
                columns,
                Stream.concat(conjuncts.stream(), Stream.of(conjunct)).toList());
    }

    private static Expression refuseIf(Expression violation, SqlState state, String message) {
        return createCondition(
                ScalarFunction.CASE, violation, createFailure(ErrorCode.INVALID_VALUE, state, message), TRUE);
    }

    private static Expression createFailure(ErrorCode code, SqlState state, String message) {
        return createCondition(
                ScalarFunction.RAISE,
                Literal.of(Type.VARCHAR, code.name()),
                Literal.of(Type.VARCHAR, message),
                Literal.of(Type.VARCHAR, state.getCode()));
    }

    private static Expression createCondition(ScalarFunction function, Expression... arguments) {
        return new Call(function, List.of(arguments), Type.BOOLEAN);
    }
}
