package dev.zaffre.sql.logical;

import static dev.zaffre.sql.logical.SqlErrors.createUnsupportedError;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.PlanningBudget;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Allocates the column ids of one query, and records where the values of each column come from. */
public final class ColumnRegistry {
    /** A column of a table. */
    public record Origin(TableSchema table, TableColumn column) {}

    private final List<ColumnReference> columns = new ArrayList<>();
    private final Map<ColumnReference, Origin> origins = new HashMap<>();
    private final Map<ColumnReference, Expression> definitions = new HashMap<>();
    private final Map<ColumnReference, Supplier<ZaffreException>> denials = new HashMap<>();
    private final BitSet partialIds = new BitSet();
    private final BitSet distinctResultIds = new BitSet();
    private final BitSet hiddenIds = new BitSet();
    private boolean hasNestedBarrier;
    private boolean hasBarrier;
    private final Map<ColumnReference, Integer> modifiers = new HashMap<>();
    private final ListMultimap<Expression, Expression> mergedValues = ArrayListMultimap.create();
    private boolean tracksModifiers;

    /** Returns the name and type of {@code column}, or throws UNSUPPORTED if it has no SQL type. */
    public static Column describe(TableSchema table, TableColumn column) {
        Type type = column.type();
        if (type == null) {
            throw createUnsupportedError("Column '" + column.name() + "' of table '" + table.name()
                    + "' has a nested or otherwise unsupported type");
        }
        return new Column(column.name(), type);
    }

    public ColumnReference create(Type type) {
        PlanningBudget.chargeNode(0);
        columns.add(new ColumnReference(columns.size(), type));
        return columns.getLast();
    }

    /** Returns a new column that reads {@code column}. One without a SQL type is refused when it is used. */
    public ColumnReference create(TableSchema table, TableColumn column) {
        ColumnReference created = create(Objects.requireNonNullElse(column.type(), Type.VARBINARY));
        origins.put(created, new Origin(table, column));
        return created;
    }

    /** Returns a new column whose values are distributed as those of {@code definition}. */
    public ColumnReference create(Expression definition) {
        ColumnReference created = create(definition.type());
        definitions.put(created, definition);
        return created;
    }

    /** Returns a new column for the partial results of an aggregate, which a second aggregation merges. */
    public ColumnReference createPartial(Type type) {
        partialIds.set(columns.size());
        return create(type);
    }

    public boolean isPartial(ColumnReference column) {
        return partialIds.get(column.index());
    }

    /** Records that {@code result} is that of a DISTINCT aggregate, by whose argument the aggregation below it groups for no other. */
    public void markDistinctResult(ColumnReference result) {
        distinctResultIds.set(result.index());
    }

    public boolean isDistinctResult(ColumnReference column) {
        return distinctResultIds.get(column.index());
    }

    /** Records that a join of a view excludes rows of {@code scan} which the user may not read. */
    public void markHiddenRows(Relation.Scan scan) {
        hiddenIds.or(Relations.findOutputs(scan));
    }

    /** Records that a view may exclude rows from the result of another view's barrier, which then does not protect them. */
    public void markNestedBarrier() {
        hasNestedBarrier = true;
    }

    /** Records that the plan had a barrier that does not {@linkplain ViewBarriers#allowsReductions allow reductions}. */
    public void markBarrier() {
        hasBarrier = true;
    }

    public boolean hasBarrier() {
        return hasBarrier;
    }

    public boolean hasNestedBarrier() {
        return hasNestedBarrier;
    }

    public boolean hasHiddenRows() {
        return !hiddenIds.isEmpty();
    }

    public boolean hasHiddenRows(Relation.Scan scan) {
        return hiddenIds.intersects(Relations.findOutputs(scan));
    }

    /** Returns {@code expression} if it is a column, and otherwise the column that {@code assignments} computes it in. */
    public ColumnReference assign(Expression expression, Map<ColumnReference, Expression> assignments) {
        if (expression instanceof ColumnReference column) {
            return column;
        }
        for (Map.Entry<ColumnReference, Expression> assignment : assignments.entrySet()) {
            if (assignment.getValue().equals(expression)) {
                return assignment.getKey();
            }
        }
        ColumnReference created = create(expression);
        assignments.put(created, expression);
        return created;
    }

    /** Returns the columns with the given ids, in ascending order. */
    public List<ColumnReference> list(BitSet ids) {
        return ids.stream().mapToObj(columns::get).toList();
    }

    /** As {@link #list}, but without the columns whose definitions can fail, or read such a column. */
    public List<ColumnReference> listInfallible(BitSet ids) {
        BitSet fallibleIds = new BitSet();
        for (ColumnReference column : columns.subList(0, ids.length())) {
            Expression definition = definitions.get(column);
            fallibleIds.set(
                    column.index(),
                    definition != null && (Scalars.canFail(definition) || Scalars.reads(definition, fallibleIds)));
        }
        return list(Relations.subtract(ids, fallibleIds));
    }

    /** Returns false for a table's column of a nested or otherwise unsupported type. */
    public boolean hasSqlType(ColumnReference column) {
        Origin origin = origins.get(column);
        return origin == null || origin.column().type() != null;
    }

    public @Nullable Origin findOrigin(Expression expression) {
        return expression instanceof ColumnReference column ? origins.get(column) : null;
    }

    public @Nullable Expression findDefinition(ColumnReference column) {
        return definitions.get(column);
    }

    /** Makes the binder give each computed select item a column of its own, and call {@link #setModifier} for it. */
    public void trackModifiers() {
        tracksModifiers = true;
    }

    public boolean tracksModifiers() {
        return tracksModifiers;
    }

    /** Records the precision or the length that the statement declares for {@code column}, which is 0 for none. */
    public void setModifier(ColumnReference column, int modifier) {
        modifiers.put(column, modifier);
    }

    public @Nullable Integer findModifier(ColumnReference column) {
        return modifiers.get(column);
    }

    /** Records that a join with USING has made {@code preserved} stand for {@code other} too. */
    public void addMergedValue(Expression preserved, Expression other) {
        mergedValues.put(preserved, other);
    }

    public List<Expression> listMergedValues(Expression preserved) {
        return mergedValues.get(preserved);
    }

    /** Records that the rest of the statement may not name {@code column}. */
    public void forbidColumn(ColumnReference column, Supplier<ZaffreException> denial) {
        denials.put(column, denial);
    }

    public @Nullable Supplier<ZaffreException> findDenial(Expression expression) {
        return expression instanceof ColumnReference column ? denials.get(column) : null;
    }
}
