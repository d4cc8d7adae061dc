package dev.zaffre.sql.view;

import static dev.zaffre.sql.logical.Scalars.createCase;
import static dev.zaffre.sql.logical.Scalars.createPredicate;

import dev.zaffre.columnar.Column;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.plan.ViewDefinition;
import dev.zaffre.plan.ViewDefinition.State;
import dev.zaffre.plan.access.Catalog;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** A scan of the stored columns of a view, and the columns that hold its keys and states. */
final class StoredStates {
    private final ViewDefinition definition;
    private final ColumnRegistry columns;
    private final Scan scan;

    /** The keys, and then the states. */
    private final List<ColumnReference> values;

    /** The overflow column for the position of each narrow sum among the values. */
    private final Map<Integer, ColumnReference> overflowsByPosition = new LinkedHashMap<>();

    private final Map<ColumnReference, Expression> wideSums = new LinkedHashMap<>();

    StoredStates(ViewDefinition definition, TableSchema table, ColumnRegistry columns) {
        this.definition = definition;
        this.columns = columns;
        Map<ColumnReference, TableColumn> scanColumns = new LinkedHashMap<>();
        for (Column column : definition.listStoredColumns()) {
            TableColumn source = ViewRelations.getColumn(table, column);
            scanColumns.put(columns.create(table, source), source);
        }
        scan = new Scan(table, scanColumns, List.of());
        List<ColumnReference> stored = List.copyOf(scanColumns.keySet());
        int keyCount = definition.keys().size();
        values =
                new ArrayList<>(stored.subList(0, keyCount + definition.states().size()));
        for (int position = keyCount; position < values.size(); position++) {
            if (getState(position).overflowName() != null) {
                overflowsByPosition.put(position, stored.get(values.size() + overflowsByPosition.size()));
            }
        }
    }

    /** Returns the stored columns for {@code groups}, whose outputs are the keys and then the states in their own types. */
    static ViewRelations.Rows encodeGroups(
            ViewDefinition definition, ViewRelations.Rows groups, ColumnRegistry columns) {
        List<ColumnReference> outputs = new ArrayList<>(groups.outputs());
        Map<ColumnReference, Expression> assignments = new LinkedHashMap<>();
        int position = definition.keys().size();
        for (State state : definition.states()) {
            if (state.overflowName() != null) {
                ColumnReference sum = outputs.get(position);
                Expression narrow = Scalars.call(ScalarFunction.TRY_CAST, state.getStoredType(), sum);
                outputs.set(position, columns.assign(narrow, assignments));
                outputs.add(
                        columns.assign(createCase(createPredicate(ScalarFunction.IS_NULL, narrow), sum), assignments));
            }
            position++;
        }
        return new ViewRelations.Rows(Relations.extend(groups.relation(), assignments), outputs);
    }

    /** Returns the keys, and then the states. A narrow sum lacks its overflows until it is widened. */
    List<ColumnReference> listValues() {
        return List.copyOf(values);
    }

    Scan createScan(List<Expression> filters) {
        return new Scan(scan.table(), scan.columns(), List.copyOf(filters));
    }

    /** Returns the rows that pass {@code filters}, with the columns of {@link #listValues}. */
    Relation createRows(List<Expression> filters) {
        return Relations.extend(createScan(filters), wideSums);
    }

    /** Returns the keys and the states, in their own types, of the rows that pass {@code filters}. It calls {@link #widenSums}. */
    ViewRelations.Rows createWideRows(List<Expression> filters) {
        widenSums(_ -> true);
        return new ViewRelations.Rows(createRows(filters), listValues());
    }

    /** Returns false only if no row that passes {@code filters} has counted a NULL argument in the state {@code nullCount}. */
    boolean mayHaveNulls(ColumnReference nullCount, List<Expression> filters, Catalog catalog) {
        Expression hasNulls = createPredicate(ScalarFunction.GREATER_THAN, nullCount, Scalars.toLiteral(0));
        return catalog.hasCandidateRows(
                createScan(Relations.concatenate(filters, List.of(hasNulls))).toPlanNode(List.of()));
    }

    /** Returns false only if no row has a sum in an overflow column. */
    boolean mayHaveOverflows(Catalog catalog) {
        Expression hasOverflow = Scalars.or(overflowsByPosition.values().stream()
                .map(column -> createPredicate(ScalarFunction.IS_NOT_NULL, column))
                .toList());
        return !overflowsByPosition.isEmpty()
                && catalog.hasCandidateRows(createScan(List.of(hasOverflow)).toPlanNode(List.of()));
    }

    /** Gives the narrow sums that satisfy {@code needsWideType} their own types and their overflows. Call it once. */
    void widenSums(Predicate<State> needsWideType) {
        overflowsByPosition.forEach((position, overflow) -> {
            if (needsWideType.test(getState(position))) {
                Expression sum = Scalars.coalesce(Scalars.cast(values.get(position), overflow.type()), overflow);
                values.set(position, columns.assign(sum, wideSums));
            }
        });
    }

    private State getState(int position) {
        return definition.states().get(position - definition.keys().size());
    }
}
