package dev.zaffre.sql.optimizer;

import static dev.zaffre.sql.logical.Relations.concatenate;
import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.WindowCall;
import dev.zaffre.plan.WindowFrame;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Decomposition;
import dev.zaffre.sql.logical.JoinKey;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Expand;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relation.Union;
import dev.zaffre.sql.logical.Relation.Window;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Repeatability;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.Types;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives all rows of a group the same row of a lookup table, if they are grouped by its key. The store changes during a query, so a
 * group could otherwise have a total that is right for no version of that row. {@link EagerAggregation} has usually left one row for
 * each group. Where it could not, a window copies one of the key's looked-up rows to the others.
 */
record GroupedLookups(ColumnRegistry columns, Repeatability repeatability) {
    /** With constants, these usually keep different keys apart. Where one does not, sharing a row only costs time. */
    private static final Set<ScalarFunction> RELABELING_FUNCTIONS = EnumSet.of(
            ScalarFunction.COALESCE,
            ScalarFunction.ADD,
            ScalarFunction.SUBTRACT,
            ScalarFunction.MULTIPLY,
            ScalarFunction.NEGATE,
            ScalarFunction.CONCAT,
            ScalarFunction.LEFT_PAD,
            ScalarFunction.RIGHT_PAD,
            ScalarFunction.MD5);

    Relation rewrite(Relation root) {
        return rewrite(root, Set.of());
    }

    /** Returns whether the rows that agree in {@code groupValues} have the same {@code key} of {@code join}. */
    static boolean determinesKey(
            Collection<? extends Expression> groupValues, Join join, JoinKey key, ColumnRegistry columns) {
        Decomposition probe = Decomposition.of(join.left());
        Set<Expression> values = findDeterminedValues(
                concatenate(groupValues, Scalars.substitute(List.copyOf(groupValues), probe.assignments())));
        return values.contains(key.right())
                || Stream.of(key.left(), probe.inline(key.left())).anyMatch(probeKey -> {
                    List<ColumnReference> keyColumns = columns.list(Relations.findIds(List.of(probeKey)));
                    return values.contains(probeKey) || (!keyColumns.isEmpty() && values.containsAll(keyColumns));
                });
    }

    /** Returns {@code groupValues}, and the values that they only relabel, as {@code 'C-' || id} does with {@code id}. */
    private static Set<Expression> findDeterminedValues(Collection<? extends Expression> groupValues) {
        Set<Expression> values = new HashSet<>(groupValues);
        for (Expression value : groupValues) {
            if (value instanceof Call call && isRelabeling(call)) {
                List<Expression> variables = call.arguments().stream()
                        .filter(argument -> !(argument instanceof Literal))
                        .toList();
                // Concatenated values are a label that is made of each of them.
                if (variables.size() == 1 || call.function() == ScalarFunction.CONCAT) {
                    values.addAll(findDeterminedValues(variables));
                }
            }
        }
        return values;
    }

    private static boolean isRelabeling(Call call) {
        if (call.function() != ScalarFunction.CAST) {
            return RELABELING_FUNCTIONS.contains(call.function());
        }
        Type source = call.arguments().getFirst().type();
        return Types.isWidening(source, call.type())
                || (source.isInteger() && call.type().isExactNumeric());
    }

    /** The rows of {@code node} are later divided into groups by {@code groupValues}. */
    private Relation rewrite(Relation node, Set<Expression> groupValues) {
        return switch (node) {
            case Aggregate outer
            when outer.input() instanceof Aggregate inner && onlyMerges(outer, inner) ->
                Relations.mapInputs(outer, _ -> rewriteInputs(inner, outer.keys()));
            case Aggregate aggregate ->
                rewriteInputs(aggregate, aggregate.aggregations().isEmpty() ? List.of() : aggregate.keys());
            case Window window -> rewriteInputs(window, concatenate(groupValues, window.partitionKeys()));
            case Extend extend ->
                rewriteInputs(extend, Scalars.substitute(List.copyOf(groupValues), extend.assignments()));
            case Expand expand ->
                rewriteInputs(
                        expand,
                        expand.projectionLists().stream()
                                .flatMap(sources -> selectSources(groupValues, expand.columns(), sources).stream())
                                .toList());
            case Union union ->
                rewriteInputs(
                        union,
                        union.inputColumns().stream()
                                .flatMap(sources -> selectSources(groupValues, union.columns(), sources).stream())
                                .toList());
            case Join join -> rewriteJoin(join, groupValues);
            default -> rewriteInputs(node, groupValues);
        };
    }

    private Relation rewriteInputs(Relation node, Collection<? extends Expression> groupValues) {
        return Relations.mapInputs(node, input -> rewrite(input, Set.copyOf(groupValues)));
    }

    /** Returns whether the groups of {@code inner} are only a step towards those of {@code outer}, as for DISTINCT aggregates. */
    private static boolean onlyMerges(Aggregate outer, Aggregate inner) {
        return outer.aggregations().values().stream()
                .allMatch(merge -> inner.aggregations().entrySet().stream()
                        .filter(partial -> partial.getKey().equals(merge.argument()))
                        .allMatch(partial -> partial.getValue().function().getMergeFunction() == merge.function()));
    }

    private static List<Expression> selectSources(
            Set<Expression> groupValues, List<ColumnReference> outputs, List<? extends Expression> sources) {
        Map<ColumnReference, Expression> sourcesByOutput = new HashMap<>();
        IntStream.range(0, outputs.size())
                .forEach(index -> sourcesByOutput.put(outputs.get(index), sources.get(index)));
        return Scalars.substitute(List.copyOf(groupValues), sourcesByOutput);
    }

    private Relation rewriteJoin(Join join, Set<Expression> groupValues) {
        Set<Expression> determinedValues = findDeterminedValues(groupValues);
        Set<Expression> equalValues = new HashSet<>(groupValues);
        for (JoinKey key : groupValues.isEmpty() ? List.<JoinKey>of() : JoinKey.list(join)) {
            if (determinedValues.contains(key.left()) || determinedValues.contains(key.right())) {
                equalValues.addAll(List.of(key.left(), key.right()));
            }
        }
        Join rewritten = (Join) rewriteInputs(join, equalValues);
        JoinKey key = JoinKey.findLookupKey(join.right(), join.conditions());
        if (key == null
                || (join.kind() != JoinKind.INNER && join.kind() != JoinKind.LEFT)
                || !determinesKey(groupValues, join, key, columns)
                || hasOneRowInEachGroup(join.left(), equalValues)) {
            return rewritten;
        }
        return shareRows(rewritten, (Scan) join.right(), key);
    }

    /** Returns whether {@code node} has been aggregated to at most one row for each group of {@code groupValues}. */
    private static boolean hasOneRowInEachGroup(Relation node, Set<Expression> groupValues) {
        Decomposition parts = Decomposition.of(node);
        Set<Expression> values = new HashSet<>(groupValues);
        groupValues.forEach(value -> values.add(parts.inline(value)));
        return switch (parts.base()) {
            case Aggregate aggregate -> values.containsAll(aggregate.keys());
            case Join join ->
                JoinKey.findLookupKey(join.right(), join.conditions()) != null
                        && hasOneRowInEachGroup(join.left(), values);
            default -> false;
        };
    }

    /** Looks each row up without a condition, takes the first result for its key, and then applies the conditions. */
    private Relation shareRows(Join join, Scan table, JoinKey key) {
        Map<ColumnReference, ColumnReference> copies = new LinkedHashMap<>();
        Scan copy = Relations.copyScan(new Scan(table.table(), table.columns(), List.of()), columns, copies);
        repeatability.addCopy(table, copy);
        Map<ColumnReference, Expression> keyAssignment = new LinkedHashMap<>();
        ColumnReference probeKey = columns.assign(key.left(), keyAssignment);
        Relation rows = new Join(
                JoinKind.LEFT,
                Relations.extend(join.left(), keyAssignment),
                copy,
                List.of(Scalars.createPredicate(ScalarFunction.EQUAL, probeKey, requireNonNull(copy.findLookupKey()))));

        Map<ColumnReference, WindowCall> calls = new LinkedHashMap<>();
        Map<ColumnReference, Expression> sharedValues = new LinkedHashMap<>();
        copies.forEach((column, value) -> {
            ColumnReference shared = columns.create(value);
            calls.put(
                    shared,
                    new WindowCall(WindowCall.Function.NTH_VALUE, value, WindowFrame.PARTITION, 0, value.type()));
            sharedValues.put(column, shared);
        });
        Relation window = new Window(rows, List.of(probeKey), List.of(), List.of(), calls, null);

        List<Expression> conditions = new ArrayList<>();
        conditions.add(Scalars.createPredicate(ScalarFunction.IS_NOT_NULL, key.right()));
        conditions.addAll(concatenate(table.filters(), join.conditions()));
        List<Expression> sharedConditions = Scalars.substitute(conditions, sharedValues);
        if (join.kind() == JoinKind.INNER) {
            return new Extend(Relations.filter(window, sharedConditions), sharedValues);
        }
        sharedValues.replaceAll((_, value) -> Scalars.createCase(Scalars.and(sharedConditions), value));
        return new Extend(window, sharedValues);
    }
}
