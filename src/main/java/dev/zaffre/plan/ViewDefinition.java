package dev.zaffre.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Streams;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a materialized view computes: mergeable aggregate states for each group of a join. The catalog stores this record, so
 * its meaning does not depend on how a later release binds {@code queryText}.
 *
 * <p>An expression of a source, a filter, a key or a state reads the columns of all {@code sources}, numbered in their order.
 * A group key reads the name of the reader's time zone and then the keys. A group filter or an output reads that name, the group
 * keys, and the aggregate of each state.
 *
 * @param sources the fact table, and then the dimensions
 * @param filters the conjuncts of WHERE and of the inner joins
 * @param keys the stored keys, none of which depends on a time zone
 * @param groupKeys the keys of the view's query. They differ from {@code keys} where they convert one to the reader's zone
 * @param states starts with the COUNT_ROWS of the group, which is never 0
 * @param groupFilters the conjuncts of HAVING. They apply when the view is read by name, so all groups are stored
 * @param binding what {@code queryText} is bound against when the type of a column changes; absent if cluster version 10 created the view
 */
public record ViewDefinition(
        String queryText,
        List<Source> sources,
        List<Expression> filters,
        List<NamedValue> keys,
        List<State> states,
        List<Expression> groupKeys,
        List<Expression> groupFilters,
        List<NamedValue> outputs,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ViewBinding binding) {
    /** The {@code columns} that the view reads of a stored table. {@code conditions} are those of its LEFT JOIN, if {@code isOuter}. */
    public record Source(String tableName, List<Column> columns, boolean isOuter, List<Expression> conditions) {}

    /** A stored group key, or a column of the view. */
    public record NamedValue(String name, Expression value) {
        Column toColumn() {
            return new Column(name, value.type());
        }
    }

    /**
     * A stored partial result, which {@link AggregateCall.Function#getMergeFunction} merges. For COUNT it is the number of NULL
     * arguments instead, which is usually 0 and then takes no space.
     *
     * @param argument absent for COUNT_ROWS
     * @param overflowName if present, a sum is stored in 64 bits. One that does not fit is NULL there, and is in this column, which is
     *     otherwise NULL; see journal/view-rewriting.md
     */
    public record State(
            String name,
            AggregateCall.Function function,
            @Nullable Expression argument,
            Type type,
            @Nullable String overflowName) {
        public Type getStoredType() {
            return overflowName == null ? type : Type.decimal(Type.MAX_LONG_PRECISION, type.scale());
        }
    }

    /** A column of the fact table, truncated to {@code timeUnit} if that is present. */
    public record FactColumn(String name, @Nullable String timeUnit) {}

    public ViewDefinition withBinding(@Nullable ViewBinding newBinding) {
        return new ViewDefinition(
                queryText, sources, filters, keys, states, groupKeys, groupFilters, outputs, newBinding);
    }

    public String getFactTableName() {
        return sources.getFirst().tableName();
    }

    /** Returns the columns that the view reads of each table, the fact table first. */
    public Map<String, Set<Column>> getColumnsByTable() {
        Map<String, Set<Column>> columnsByTable = new LinkedHashMap<>();
        sources.forEach(source -> columnsByTable
                .computeIfAbsent(source.tableName(), _ -> new LinkedHashSet<>())
                .addAll(source.columns()));
        return columnsByTable;
    }

    /** Returns the expressions that read the columns of the sources. */
    public Stream<Expression> streamRowExpressions() {
        return Streams.concat(
                sources.stream().flatMap(source -> source.conditions().stream()),
                filters.stream(),
                keys.stream().map(NamedValue::value),
                states.stream().flatMap(state -> Stream.ofNullable(state.argument())));
    }

    /** Returns the columns that a query of the view's name has. */
    public List<Column> listOutputColumns() {
        return outputs.stream().map(NamedValue::toColumn).toList();
    }

    /** Returns the columns of the table of states: the keys, the states, and the overflow columns. */
    public List<Column> listStoredColumns() {
        List<Column> columns = new ArrayList<>();
        keys.forEach(key -> columns.add(key.toColumn()));
        states.forEach(state -> columns.add(new Column(state.name(), state.getStoredType())));
        for (State state : states) {
            if (state.overflowName() != null) {
                columns.add(new Column(state.overflowName(), state.type()));
            }
        }
        return List.copyOf(columns);
    }

    /** Returns the fact column that {@code key} is or truncates; absent for any other key. */
    public @Nullable FactColumn findFactColumn(NamedValue key) {
        Expression value = key.value();
        String timeUnit = null;
        if (value instanceof Expression.Call call) {
            if (call.function() == ScalarFunction.DATE_TRUNC) {
                timeUnit = ((Expression.Literal) call.arguments().getFirst()).text();
                value = call.arguments().getLast();
            } else if (call.function() == ScalarFunction.CAST
                    && call.type().equals(Type.DATE)
                    && call.arguments().getFirst().type().equals(Type.TIMESTAMP)) {
                timeUnit = "day";
                value = call.arguments().getFirst();
            }
        }
        List<Column> columns = sources.getFirst().columns();
        return value instanceof Expression.ColumnReference column && column.index() < columns.size()
                ? new FactColumn(columns.get(column.index()).name(), timeUnit)
                : null;
    }
}
