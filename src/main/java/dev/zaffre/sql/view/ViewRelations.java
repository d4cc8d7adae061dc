package dev.zaffre.sql.view;

import static dev.zaffre.sql.logical.Relations.concatenate;
import static dev.zaffre.sql.logical.Scalars.createPredicate;
import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.TimeZones;
import dev.zaffre.plan.AggregateCall;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.plan.ViewDefinition;
import dev.zaffre.plan.ViewDefinition.NamedValue;
import dev.zaffre.plan.ViewDefinition.Source;
import dev.zaffre.plan.ViewDefinition.State;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Aggregation;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Builds the logical plans that compute a view from its tables. */
public record ViewRelations(ViewDefinition definition, ColumnRegistry columns) {
    /** A relation, and the columns of its result. */
    public record Rows(Relation relation, List<ColumnReference> outputs) {
        /** Returns the rows of {@code first} and of {@code second}, whose columns have the same types. */
        static Rows uniteRows(Rows first, Rows second, ColumnRegistry columns) {
            List<ColumnReference> outputs = first.outputs.stream()
                    .map(column -> columns.create(column.type()))
                    .toList();
            return new Rows(
                    new Relation.Union(
                            List.of(first.relation, second.relation), outputs, List.of(first.outputs, second.outputs)),
                    outputs);
        }

        Rows selectFirstColumns(int columnCount) {
            return new Rows(relation, outputs.subList(0, columnCount));
        }
    }

    /** Returns the rows that the view has for a reader in {@code zone}. {@code tables} has the table of each source. */
    public Rows createOutputRows(List<TableSchema> tables, ZoneId zone) {
        List<Expression> zoneName = List.of(Scalars.toLiteral(TimeZones.formatName(zone)));
        List<Expression> keys = concatenate(zoneName, listKeyValues());
        Rows groups = aggregateSources(SourceRows.of(tables), instantiateAll(definition.groupKeys(), keys));
        List<Expression> inputs = concatenate(zoneName, groups.outputs());
        Map<ColumnReference, Expression> assignments = new LinkedHashMap<>();
        List<ColumnReference> outputs = definition.outputs().stream()
                .map(output -> columns.assign(instantiate(output.value(), inputs), assignments))
                .toList();
        Relation filtered = Relations.filter(groups.relation(), instantiateAll(definition.groupFilters(), inputs));
        return new Rows(Relations.extend(filtered, assignments), outputs);
    }

    /** Returns the stored columns for the join of {@code tables}, one row for each group. */
    public Rows computeStates(List<TableSchema> tables) {
        return toStoredRows(countNulls(aggregateSources(SourceRows.of(tables), listKeyValues())));
    }

    /** Replaces each COUNT of a result of {@link #aggregateSources} by the number of its NULL arguments. */
    Rows countNulls(Rows groups) {
        int keyCount = definition.keys().size();
        ColumnReference rowCount = groups.outputs().get(keyCount);
        List<ColumnReference> outputs = new ArrayList<>(groups.outputs());
        Map<ColumnReference, Expression> nullCounts = new LinkedHashMap<>();
        for (int index = keyCount; index < outputs.size(); index++) {
            if (definition.states().get(index - keyCount).function() == AggregateCall.Function.COUNT) {
                outputs.set(index, columns.assign(complementCount(rowCount, outputs.get(index)), nullCounts));
            }
        }
        return new Rows(Relations.extend(groups.relation(), nullCounts), outputs);
    }

    /** Returns the stored columns of the rows of {@code states}, merged into one row for each group. */
    public Rows mergeStates(TableSchema states) {
        Rows rows = new StoredStates(definition, states, columns).createWideRows(List.of());
        List<ColumnReference> stored = rows.outputs();
        List<ColumnReference> keys = stored.subList(0, definition.keys().size());
        Map<ColumnReference, Aggregation> merges = new LinkedHashMap<>();
        for (State state : definition.states()) {
            ColumnReference partial = stored.get(keys.size() + merges.size());
            merges.put(
                    columns.create(state.type()),
                    new Aggregation(state.function().getMergeFunction(), partial));
        }
        return toStoredRows(new Rows(new Aggregate(rows.relation(), keys, merges), concatenate(keys, merges.keySet())));
    }

    /** Converts between the counts of the NULL and the non-NULL values of {@code rowCount} rows. */
    static Expression complementCount(Expression rowCount, Expression count) {
        return Scalars.call(ScalarFunction.SUBTRACT, Type.BIGINT, rowCount, count);
    }

    /** Returns an expression of a definition with {@code inputs} at its column positions. */
    static Expression instantiate(Expression value, List<? extends Expression> inputs) {
        return Expressions.replaceColumns(value, position -> inputs.get(position.index()));
    }

    static List<Expression> instantiateAll(List<Expression> values, List<? extends Expression> inputs) {
        return values.stream().map(value -> instantiate(value, inputs)).toList();
    }

    /** Throws if {@code table} lacks {@code column}. */
    static TableColumn getColumn(TableSchema table, Column column) {
        return table.columns().stream()
                .filter(candidate -> isSameColumn(candidate, column))
                .findFirst()
                .orElseThrow(() -> createInvalidError(
                        "The materialized view reads column '%s' of type %s, which table '%s' no longer has"
                                .formatted(column.name(), column.type(), table.name())));
    }

    static boolean isSameColumn(TableColumn candidate, Column column) {
        return candidate.name().equals(column.name()) && column.type().equals(candidate.type());
    }

    /** An aggregation without keys has a row for an empty input, which a join above the view would count as a match. */
    Rows toStoredRows(Rows groups) {
        List<ColumnReference> values = groups.outputs();
        List<Expression> filters = definition.keys().isEmpty()
                ? List.of(createPredicate(ScalarFunction.GREATER_THAN, values.getFirst(), Scalars.toLiteral(0)))
                : List.of();
        return StoredStates.encodeGroups(
                definition, new Rows(Relations.filter(groups.relation(), filters), values), columns);
    }

    List<Expression> listKeyValues() {
        return definition.keys().stream().map(NamedValue::value).toList();
    }

    /** Returns the groups of {@code keyValues} among {@code sourceRows}: those, followed by the aggregate of each state. */
    Rows aggregateSources(SourceRows sourceRows, List<Expression> keyValues) {
        List<ColumnReference> inputs = new ArrayList<>();
        List<ColumnReference> extraInputs = new ArrayList<>();
        List<QueryBlock.Operand> operands = new ArrayList<>();
        for (Source source : definition.sources()) {
            // The scan offers all columns, as that of any query does, so that other views can match it.
            TableSchema table = sourceRows.tables().get(operands.size());
            BiMap<ColumnReference, TableColumn> scanColumns = HashBiMap.create();
            table.columns().forEach(column -> scanColumns.put(columns.create(table, column), column));
            source.columns().forEach(column -> inputs.add(scanColumns.inverse().get(getColumn(table, column))));
            if (operands.isEmpty()) {
                sourceRows
                        .extraColumns()
                        .forEach(column -> extraInputs.add(scanColumns.inverse().get(getColumn(table, column))));
            }
            Scan scan = new Scan(table, scanColumns, List.of());
            operands.add(
                    source.isOuter()
                            ? QueryBlock.Operand.createOuter(scan, instantiateAll(source.conditions(), inputs))
                            : QueryBlock.Operand.createInner(scan));
        }
        Map<ColumnReference, Expression> assignments = new LinkedHashMap<>();
        List<ColumnReference> keys = keyValues.stream()
                .map(key -> columns.assign(instantiate(key, inputs), assignments))
                .toList();
        Map<ColumnReference, Aggregation> aggregations = new LinkedHashMap<>();
        for (State state : definition.states()) {
            Expression argument = state.argument();
            aggregations.put(
                    columns.create(state.type()),
                    new Aggregation(
                            state.function(),
                            argument == null ? null : columns.assign(instantiate(argument, inputs), assignments)));
        }
        Relation rows = QueryBlock.join(
                operands,
                instantiateAll(
                        concatenate(definition.filters(), sourceRows.conditions()), concatenate(inputs, extraInputs)));
        return new Rows(
                new Aggregate(Relations.extend(rows, assignments), keys, aggregations),
                concatenate(keys, aggregations.keySet()));
    }
}
