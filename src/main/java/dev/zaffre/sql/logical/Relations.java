package dev.zaffre.sql.logical;

import static dev.zaffre.plan.Expressions.findColumns;
import static dev.zaffre.sql.logical.SqlErrors.createSizeError;
import static java.util.Objects.requireNonNull;

import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.plan.WindowCall;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Barrier;
import dev.zaffre.sql.logical.Relation.Expand;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Filter;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.OrderKey;
import dev.zaffre.sql.logical.Relation.RandomColumn;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relation.Snapshot;
import dev.zaffre.sql.logical.Relation.Sort;
import dev.zaffre.sql.logical.Relation.Union;
import dev.zaffre.sql.logical.Relation.Values;
import dev.zaffre.sql.logical.Relation.Window;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Builds, traverses and inspects logical plans. */
public final class Relations {
    private static final int MAX_NODE_COUNT = 2_000;

    private Relations() {}

    /** Refuses a plan that is too large to optimize. Decorrelation repeats subtrees, so it can outgrow its text. */
    public static void checkSize(Relation relation) {
        if (exceedsSize(relation, MAX_NODE_COUNT)) {
            throw createSizeError("The query expands to more than " + MAX_NODE_COUNT + " relational operators");
        }
    }

    public static boolean exceedsSize(Relation relation, int maxNodeCount) {
        Deque<Relation> pending = new ArrayDeque<>(List.of(relation));
        for (int nodeCount = 0; nodeCount < maxNodeCount && !pending.isEmpty(); nodeCount++) {
            pending.addAll(listInputs(pending.pop()));
        }
        return !pending.isEmpty();
    }

    public static Relation filter(Relation input, List<Expression> conjuncts) {
        return conjuncts.isEmpty() ? input : new Filter(input, conjuncts);
    }

    public static Relation extend(Relation input, Map<ColumnReference, Expression> assignments) {
        return assignments.isEmpty() ? input : new Extend(input, assignments);
    }

    public static Relation addNullColumns(Relation input, List<ColumnReference> columns) {
        Map<ColumnReference, Expression> nulls = new LinkedHashMap<>();
        columns.forEach(column -> nulls.put(column, new Literal(column.type(), null)));
        return extend(input, nulls);
    }

    /** Returns {@code columns} of {@code input}, and the constant {@code rows}. */
    public static Relation addRows(Relation input, List<ColumnReference> columns, List<List<Literal>> rows) {
        return rows.isEmpty()
                ? input
                : new Union(List.of(input, new Values(columns, rows)), columns, List.of(columns, columns));
    }

    /** Returns a relation with the columns of {@code relation} and no rows. */
    public static Relation createEmpty(Relation relation, ColumnRegistry columns) {
        return new Values(columns.list(findOutputs(relation)), List.of());
    }

    /** Returns {@code scan} with new column ids, and adds the copy of each column to {@code copies}. */
    public static Scan copyScan(Scan scan, ColumnRegistry columns, Map<ColumnReference, ColumnReference> copies) {
        Map<ColumnReference, TableColumn> copiedColumns = new LinkedHashMap<>();
        scan.columns().forEach((column, source) -> {
            ColumnReference copy = columns.create(scan.table(), source);
            copiedColumns.put(copy, source);
            copies.put(column, copy);
        });
        return new Scan(scan.table(), copiedColumns, Scalars.substitute(scan.filters(), copies));
    }

    public static List<Relation> listInputs(Relation relation) {
        return switch (relation) {
            case Scan _,
                    Values _,
                    Relation.Generated _,
                    Snapshot _,
                    Relation.Recursion _,
                    Relation.RecursiveReference _ -> List.of();
            case Filter filter -> List.of(filter.input());
            case Relation.RuntimeFilter filter -> List.of(filter.input());
            case Barrier barrier -> List.of(barrier.input());
            case Extend extend -> List.of(extend.input());
            case RandomColumn random -> List.of(random.input());
            case Relation.Unnest unnest -> List.of(unnest.input());
            case Aggregate aggregate -> List.of(aggregate.input());
            case Expand expand -> List.of(expand.input());
            case Sort sort -> List.of(sort.input());
            case Window window -> List.of(window.input());
            case Join join -> List.of(join.left(), join.right());
            case Union union -> union.inputs();
        };
    }

    /** Returns a copy of {@code relation} whose inputs have passed through {@code mapper}. */
    public static Relation mapInputs(Relation relation, UnaryOperator<Relation> mapper) {
        return switch (relation) {
            case Scan _,
                    Values _,
                    Relation.Generated _,
                    Snapshot _,
                    Relation.Recursion _,
                    Relation.RecursiveReference _ -> relation;
            case Relation.RuntimeFilter filter -> filter.withInput(mapper.apply(filter.input()));
            case Barrier barrier -> new Barrier(mapper.apply(barrier.input()), barrier.hidesRows());
            case Filter filter -> new Filter(mapper.apply(filter.input()), filter.conjuncts());
            case Extend extend -> new Extend(mapper.apply(extend.input()), extend.assignments());
            case Aggregate aggregate ->
                new Aggregate(mapper.apply(aggregate.input()), aggregate.keys(), aggregate.aggregations());
            case Expand expand -> new Expand(mapper.apply(expand.input()), expand.columns(), expand.projectionLists());
            case Sort sort -> new Sort(mapper.apply(sort.input()), sort.order(), sort.offset(), sort.limit());
            case RandomColumn random ->
                new RandomColumn(mapper.apply(random.input()), random.column(), random.seed(), random.fields());
            case Relation.Unnest unnest ->
                new Relation.Unnest(
                        mapper.apply(unnest.input()),
                        unnest.source(),
                        unnest.columns(),
                        unnest.inputOrder(),
                        unnest.rowKeys());
            case Window window -> window.withInput(mapper.apply(window.input()));
            case Join join -> join.withInputs(mapper.apply(join.left()), mapper.apply(join.right()));
            case Union union ->
                new Union(union.inputs().stream().map(mapper).toList(), union.columns(), union.inputColumns());
        };
    }

    /** Replaces the scan at the start of the probe chain of {@code node}. */
    public static Relation replaceProbeScan(Relation node, Relation replacement) {
        return switch (node) {
            case Scan _ -> replacement;
            case Join join -> join.withInputs(replaceProbeScan(join.left(), replacement), join.right());
            default -> mapInputs(node, input -> replaceProbeScan(input, replacement));
        };
    }

    /** Returns whether {@code relation} or a node below it satisfies {@code predicate}. */
    public static boolean containsNode(Relation relation, Predicate<Relation> predicate) {
        return predicate.test(relation)
                || listInputs(relation).stream().anyMatch(input -> containsNode(input, predicate));
    }

    public static boolean hasRecursiveReference(Relation relation) {
        return containsNode(relation, Relation.RecursiveReference.class::isInstance);
    }

    /** Returns whether two evaluations of {@code relation} are certain to give the same rows. */
    public static boolean isRepeatable(Relation relation) {
        return !containsNode(relation, node -> switch (node) {
            case Sort sort -> sort.dropsRows();
            case Window _, RandomColumn _ -> true;
            case Relation.Recursion recursion -> !isRepeatable(recursion.anchor()) || !isRepeatable(recursion.step());
            case Scan scan -> scan.table().lookupKey() != null;
            case Aggregate aggregate -> aggregate.hasApproximateSum();
            default -> false;
        });
    }

    /** Returns the ids of the columns that {@code relation} offers. */
    public static BitSet findOutputs(Relation relation) {
        return switch (relation) {
            case Scan scan -> findIds(scan.columns().keySet());
            case Values values -> findIds(values.columns());
            case Relation.Generated generated ->
                findIds(concatenate(
                        generated.columns(),
                        Stream.ofNullable(generated.position()).toList()));
            case Snapshot snapshot -> findIds(snapshot.columns());
            case Relation.Recursion recursion -> findIds(recursion.columns());
            case Relation.RecursiveReference reference -> findIds(reference.columns());
            case Relation.RuntimeFilter filter -> findOutputs(filter.input());
            case Barrier barrier -> findOutputs(barrier.input());
            case Filter filter -> findOutputs(filter.input());
            case RandomColumn random -> unite(findOutputs(random.input()), findColumns(random.column()));
            case Extend extend ->
                unite(findOutputs(extend.input()), findIds(extend.assignments().keySet()));
            case Aggregate aggregate ->
                unite(
                        findIds(aggregate.keys()),
                        findIds(aggregate.aggregations().keySet()));
            case Expand expand -> findIds(expand.columns());
            case Relation.Unnest unnest -> unite(findOutputs(unnest.input()), findIds(unnest.columns()));
            case Sort sort -> findOutputs(sort.input());
            case Window window ->
                unite(findOutputs(window.input()), findIds(window.calls().keySet()));
            case Union union -> findIds(union.columns());
            case Join join -> {
                BitSet outputs = findOutputs(join.left());
                if (join.mark() != null) {
                    outputs.set(join.mark().index());
                } else if (join.kind().emitsRightColumns()) {
                    outputs.or(findOutputs(join.right()));
                }
                yield outputs;
            }
        };
    }

    /** Returns the expressions that the node {@code relation} itself evaluates. */
    public static List<? extends Expression> listExpressions(Relation relation) {
        return switch (relation) {
            case Scan scan -> scan.filters();
            case Values _,
                    Relation.Generated _,
                    RandomColumn _,
                    Snapshot _,
                    Barrier _,
                    Relation.Recursion _,
                    Relation.RecursiveReference _ -> List.of();
            case Filter filter -> filter.conjuncts();
            case Relation.RuntimeFilter filter -> filter.keys();
            case Relation.Unnest unnest -> List.of(unnest.source());
            case Extend extend -> List.copyOf(extend.assignments().values());
            case Join join -> join.conditions();
            case Aggregate aggregate -> concatenate(aggregate.keys(), listArguments(aggregate));
            case Expand expand ->
                expand.projectionLists().stream().flatMap(List::stream).toList();
            case Sort sort -> sort.order().stream().map(OrderKey::column).toList();
            case Window window ->
                Stream.concat(
                                window.listSortKeys().stream().map(OrderKey::column),
                                window.calls().values().stream().flatMap(WindowCall::listColumns))
                        .toList();
            case Union union ->
                union.inputColumns().stream().flatMap(List::stream).toList();
        };
    }

    public static List<ColumnReference> listArguments(Aggregate aggregate) {
        return aggregate.aggregations().values().stream()
                .flatMap(aggregation -> Stream.ofNullable(aggregation.argument()))
                .toList();
    }

    /** Returns the order of the sort from which the rows of {@code relation} come one by one; empty if there is none. */
    public static List<OrderKey> findOrder(Relation relation) {
        return switch (relation) {
            case Sort sort when !sort.order().isEmpty() -> sort.order();
            case Relation.Unnest unnest -> findOrder(unnest.input());
            case Sort _, Filter _, Extend _, RandomColumn _, Barrier _, Relation.RuntimeFilter _ ->
                findOrder(listInputs(relation).getFirst());
            case Window window
            when window.partitionKeys().isEmpty() && window.order().isEmpty() ->
                window.tieBreakers().isEmpty() ? findOrder(window.input()) : window.tieBreakers();
            case Join join when !join.kind().preservesRight() -> findOrder(join.left());
            default -> List.of();
        };
    }

    /** Returns {@code relation} without the ORDER BY at its top, for a consumer that ignores the order of rows. */
    public static Relation removeOrder(Relation relation) {
        return switch (relation) {
            case Sort sort when !sort.dropsRows() -> removeOrder(sort.input());
            case Filter _, Extend _, Barrier _ -> mapInputs(relation, Relations::removeOrder);
            default -> relation;
        };
    }

    /** Returns the ids of the columns that {@code expressions} read. */
    public static BitSet findIds(Collection<? extends Expression> expressions) {
        BitSet ids = new BitSet();
        expressions.forEach(expression -> Expressions.collectColumns(expression, ids));
        return ids;
    }

    public static BitSet unite(BitSet first, BitSet second) {
        BitSet ids = (BitSet) first.clone();
        ids.or(second);
        return ids;
    }

    public static BitSet subtract(BitSet first, BitSet second) {
        BitSet ids = (BitSet) first.clone();
        ids.andNot(second);
        return ids;
    }

    public static BitSet intersect(BitSet first, BitSet second) {
        BitSet ids = (BitSet) first.clone();
        ids.and(second);
        return ids;
    }

    public static <T> List<T> concatenate(Collection<? extends T> first, Collection<? extends T> second) {
        List<T> elements = new ArrayList<>(first.size() + second.size());
        elements.addAll(first);
        elements.addAll(second);
        return elements;
    }

    /** Removes the elements that satisfy {@code predicate} from {@code elements}, and returns them. */
    public static <T> List<T> extract(List<T> elements, Predicate<T> predicate) {
        Map<Boolean, List<T>> parts = elements.stream().collect(Collectors.partitioningBy(predicate));
        elements.clear();
        elements.addAll(requireNonNull(parts.get(false)));
        return requireNonNull(parts.get(true));
    }
}
