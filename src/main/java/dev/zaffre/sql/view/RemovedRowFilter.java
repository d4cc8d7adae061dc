package dev.zaffre.sql.view;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.plan.ViewDefinition;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.view.ViewRelations.Rows;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/** A {@code condition} on {@code columns} of a fact table that is true for all rows that a rewrite has removed, and for few others. */
public record RemovedRowFilter(List<Column> columns, Expression condition) {
    /** The filter lists a value for each removed row. */
    public static final int MAX_ROW_COUNT = 8_192;

    /** A prime number of counts that fit the CPU's cache. */
    private static final int HASH_VALUE_COUNT = 65_521;

    /** Each view scans the filter's column again, so a wider one would cost more than it saves. */
    private static final int MAX_AVERAGE_BYTE_COUNT = 64;

    /** Runs a query, and returns its result. */
    public interface RowFetcher {
        List<List<Literal>> fetchRows(Function<ColumnRegistry, Rows> createRows);
    }

    /**
     * Returns the filter for the at most {@link #MAX_ROW_COUNT} rows of {@code before} that are not in {@code after}, which has no other
     * rows. So the row count of a value is lower exactly if one of its rows was removed. It counts the hash values of the most selective
     * narrow column, and then only the values that have a changed hash.
     */
    public static RemovedRowFilter compute(TableSchema before, TableSchema after, RowFetcher fetcher) {
        Column column = after.columns().stream()
                .filter(candidate ->
                        candidate.averageSize() <= MAX_AVERAGE_BYTE_COUNT && isComparable(after, candidate, before))
                .max(Comparator.comparingLong(TableColumn::distinctCount))
                .map(candidate -> ColumnRegistry.describe(after, candidate))
                .orElse(null);
        if (column == null) {
            return new RemovedRowFilter(List.of(), Scalars.TRUE);
        }
        Expression value = new ColumnReference(0, column.type());
        Expression condition = Scalars.TRUE;
        for (Expression key : List.of(createHash(value), value)) {
            RowComparison comparison =
                    new RowComparison(List.of(column), Scalars.toConjuncts(condition), key, List.of());
            List<Literal> keys =
                    fetcher
                            .fetchRows(columns -> comparison.listChangedKeys(before, after, MAX_ROW_COUNT, columns))
                            .stream()
                            .map(List::getFirst)
                            .toList();
            condition = Scalars.or(List.of(
                    ChangedGroups.createMembershipTest(key, keys.stream().filter(each -> !Scalars.isNull(each))),
                    keys.stream().anyMatch(Scalars::isNull)
                            ? Scalars.createPredicate(ScalarFunction.IS_NULL, key)
                            : Scalars.FALSE));
        }
        return new RemovedRowFilter(List.of(column), condition);
    }

    /** Returns the rows of the join of {@code tables}, which are the sources of {@code definition}, that pass the filter. */
    public SourceRows selectRows(ViewDefinition definition, List<TableSchema> tables) {
        int position = definition.sources().stream()
                .mapToInt(source -> source.columns().size())
                .sum();
        List<ColumnReference> inputs = columns.stream()
                .map(column -> new ColumnReference(position, column.type()))
                .toList();
        return new SourceRows(
                tables, columns, Scalars.toConjuncts(ViewRelations.instantiate(condition, inputs)), List.of());
    }

    private static boolean isComparable(TableSchema after, TableColumn column, TableSchema before) {
        Type type = column.type();
        return type != null
                && ChangedGroups.hasOneRepresentation(type)
                && before.columns().stream()
                        .anyMatch(other -> ViewRelations.isSameColumn(other, ColumnRegistry.describe(after, column)));
    }

    private static Expression createHash(Expression value) {
        Expression number = value.type().isInteger()
                ? value
                : Scalars.call(
                        ScalarFunction.MULTIPLY,
                        Type.DOUBLE,
                        Scalars.call(ScalarFunction.UNIFORM_HASH, Type.DOUBLE, value),
                        Literal.of(Type.DOUBLE, (double) HASH_VALUE_COUNT));
        return Scalars.call(
                ScalarFunction.MODULO,
                Type.BIGINT,
                Scalars.cast(number, Type.BIGINT),
                Scalars.toLiteral(HASH_VALUE_COUNT));
    }
}
