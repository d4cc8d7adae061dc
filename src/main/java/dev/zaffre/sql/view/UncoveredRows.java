package dev.zaffre.sql.view;

import static dev.zaffre.sql.logical.Scalars.createCase;
import static dev.zaffre.sql.logical.Scalars.createPredicate;
import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.AggregateCall;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.ViewDefinition;
import dev.zaffre.plan.ViewDefinition.NamedValue;
import dev.zaffre.plan.ViewDefinition.State;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Aggregation;
import dev.zaffre.sql.logical.Relation.Union;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.Types;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Adds the base rows that a view does not cover to its states, each as a group of one row.
 *
 * <p>A later join, CASE or FILTER may skip a row for which a key or a state fails, and the query would not have evaluated it. So
 * such an error travels in a column, and is raised where the query reads the value.
 */
final class UncoveredRows {
    private final SourceMapping mapping;
    private final List<ColumnReference> stored;
    private final ColumnRegistry columns;
    private final Map<ColumnReference, Expression> assignments = new LinkedHashMap<>();
    private final Set<ColumnReference> keys = new LinkedHashSet<>();
    private final Map<ColumnReference, Aggregation> merges = new LinkedHashMap<>();

    /** For each column of the union, the value of a base row. */
    private final Map<ColumnReference, ColumnReference> sources = new LinkedHashMap<>();

    private final List<ColumnReference> errorColumns = new ArrayList<>();
    private final Map<ColumnReference, Expression> checkedValues = new HashMap<>();
    private boolean hasEncodedState;

    /**
     * @param stored the keys and the states of the view
     * @param readIds the columns that later steps read
     * @param deferredIds those whose errors must wait
     */
    UncoveredRows(
            SourceMapping mapping,
            List<ColumnReference> stored,
            BitSet readIds,
            BitSet deferredIds,
            ColumnRegistry columns) {
        this.mapping = mapping;
        this.stored = stored;
        this.columns = columns;
        for (int index = 0; index < stored.size(); index++) {
            if (readIds.get(stored.get(index).index())) {
                addColumn(index, deferredIds.get(stored.get(index).index()));
            }
        }
    }

    /** Returns whether the partial result of base rows for the sum {@code state} of {@code definition} always fits its stored type. */
    static boolean fitsStoredType(State state, ViewDefinition definition) {
        return Types.isWidening(requireNonNull(state.argument()).type(), state.getStoredType())
                && definition.states().stream().noneMatch(UncoveredRows::isEncoded);
    }

    static boolean isEncoded(State state) {
        return state.type().equals(Type.VARBINARY)
                && state.function() != AggregateCall.Function.MIN
                && state.function() != AggregateCall.Function.MAX;
    }

    /** Returns {@code value}, which reads the union, such that it raises the errors that have waited. */
    Expression raiseDeferredErrors(Expression value) {
        return Scalars.substitute(value, checkedValues);
    }

    /** Returns the rows of {@code states} and of {@code baseRows}, in the columns of the former. */
    Relation unite(Relation states, Relation baseRows) {
        Relation rows = Relations.extend(baseRows, assignments);
        List<ColumnReference> rowColumns = new ArrayList<>(sources.values());
        if (hasEncodedState) {
            // Only an aggregation creates an encoded sum. Without a key, it would also emit a group for no rows.
            Map<ColumnReference, Expression> constant = new HashMap<>();
            keys.add(columns.assign(Scalars.TRUE, constant));
            rows = new Aggregate(Relations.extend(rows, constant), List.copyOf(keys), merges);
            List<ColumnReference> outputs = List.copyOf(sources.keySet());
            for (int index = 0; index < outputs.size(); index++) {
                if (merges.containsKey(outputs.get(index))) {
                    rowColumns.set(index, outputs.get(index));
                }
            }
        }
        List<ColumnReference> outputs = List.copyOf(sources.keySet());
        return new Union(
                List.of(Relations.addNullColumns(states, errorColumns), rows), outputs, List.of(outputs, rowColumns));
    }

    private void addColumn(int index, boolean defersErrors) {
        ColumnReference column = stored.get(index);
        List<NamedValue> viewKeys = mapping.getDefinition().keys();
        if (index < viewKeys.size()) {
            addKey(column, guard(column, mapping.instantiate(viewKeys.get(index).value()), defersErrors));
            return;
        }
        State state = mapping.getDefinition().states().get(index - viewKeys.size());
        Expression definition = state.argument();
        Expression argument = definition == null
                ? Scalars.toLiteral(1)
                : guard(column, mapping.instantiate(definition), defersErrors);
        Expression partial = switch (state.function()) {
            case COUNT_ROWS, SUM, MIN, MAX -> Scalars.cast(argument, column.type());
            case COUNT ->
                createCase(
                        createPredicate(ScalarFunction.IS_NULL, argument), Scalars.toLiteral(1), Scalars.toLiteral(0));
            default -> argument;
        };
        hasEncodedState |= isEncoded(state);
        ColumnReference source = columns.assign(partial, assignments);
        sources.put(column, source);
        merges.put(column, new Aggregation(state.function().getMergeFunction(), source));
    }

    private void addKey(ColumnReference column, Expression value) {
        ColumnReference source = columns.assign(value, assignments);
        sources.put(column, source);
        keys.add(source);
    }

    /** Returns {@code value}, or NULL where it fails if {@code defersErrors}. {@code column} is computed from it. */
    private Expression guard(ColumnReference column, Expression value, boolean defersErrors) {
        if (!defersErrors || !(Scalars.canFail(value) || Scalars.readsCharacters(value))) {
            return value;
        }
        Expression error = Scalars.call(ScalarFunction.CATCH_ERROR, Type.VARCHAR, value);
        ColumnReference errorColumn = columns.create(new Literal(Type.VARCHAR, null));
        errorColumns.add(errorColumn);
        addKey(errorColumn, error);
        checkedValues.put(column, Scalars.rethrowError(errorColumn, column));
        return createCase(createPredicate(ScalarFunction.IS_NULL, error), value);
    }
}
