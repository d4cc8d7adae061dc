package dev.zaffre.sql.optimizer;

import static dev.zaffre.sql.logical.Relations.concatenate;

import dev.zaffre.plan.AggregateCall;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.JoinKey;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Aggregation;
import dev.zaffre.sql.logical.Relation.Expand;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Filter;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.OrderKey;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relation.Union;
import dev.zaffre.sql.logical.Relation.Window;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Finds the columns of a plan whose values may depend on each other. It links a computed column with its operands, and the two sides of
 * an equi-join, in both directions and whatever the function. So two columns that it leaves unconnected are proven unrelated by the plan.
 */
final class ColumnLineage {
    /** A column with fewer rows for each value is taken to identify the rows of its table. */
    private static final double MAX_ROWS_PER_IDENTIFIER = 2;

    private final Estimator estimator;
    private final BitSet scannedIds = new BitSet();
    private final BitSet testedIds = new BitSet();
    private final List<BitSet> links = new ArrayList<>();
    private final List<BitSet> identifierLinks = new ArrayList<>();
    private final List<Scan> storedScans = new ArrayList<>();

    ColumnLineage(List<Relation> nodes, Estimator estimator) {
        this.estimator = estimator;
        for (Relation node : nodes) {
            if (node instanceof Scan scan) {
                scannedIds.or(Relations.findOutputs(scan));
            }
        }
        nodes.forEach(this::addNode);
        storedScans.forEach(this::addSelfJoinLinks);
    }

    /**
     * Returns the ids of the columns that are connected to {@code column}. That includes the identifiers of one stored table, such as a
     * customer's id and name, and the two copies of each column in a self-join.
     */
    BitSet findIdentifyingIds(ColumnReference column) {
        return findClosure(Expressions.findColumns(column), concatenate(links, identifierLinks));
    }

    /** Returns whether {@code node}, or a condition other than an equi-join, can tell the values of {@code identifyingIds} apart. */
    boolean distinguishesValues(Relation node, BitSet identifyingIds) {
        if (testedIds.intersects(identifyingIds) || findReadIds(node).intersects(identifyingIds)) {
            return true;
        }
        // Columns may identify a row only together, as a first and a last name do.
        BitSet keyIds = node instanceof Aggregate aggregate ? Relations.findIds(aggregate.keys()) : findReadIds(node);
        BitSet selectingIds = findClosure(Relations.unite(keyIds, testedIds), links);
        return storedScans.stream()
                .filter(scan -> findIdentifierIds(scan).intersects(identifyingIds))
                .anyMatch(scan -> identifiesRows(
                        scan,
                        scan.columns().keySet().stream()
                                .filter(column -> selectingIds.get(column.index()))
                                .toList()));
    }

    /** Returns the ids of the columns whose values the expressions of {@code node} read. */
    private BitSet findReadIds(Relation node) {
        if (!(node instanceof Aggregate aggregate)) {
            return findValueIds(Relations.listExpressions(node));
        }
        BitSet ids = Relations.findIds(aggregate.keys());
        aggregate.aggregations().values().forEach(aggregation -> ids.or(findArgumentIds(aggregation)));
        return ids;
    }

    private void addNode(Relation node) {
        switch (node) {
            case Scan scan -> addScan(scan);
            case Filter _ -> testedIds.or(findReadIds(node));
            case Join join -> addJoin(join);
            case Extend extend -> extend.assignments().forEach(this::addAssignment);
            case Aggregate aggregate ->
                aggregate.aggregations().forEach((column, call) -> addLink(column, findArgumentIds(call)));
            case Window window ->
                window.calls()
                        .forEach((column, call) -> addLink(
                                column,
                                Relations.findIds(Stream.concat(
                                                call.listColumns(),
                                                window.order().stream().map(OrderKey::column))
                                        .toList())));
            case Union union -> addColumnLinks(union.columns(), union.inputColumns());
            case Expand expand -> addColumnLinks(expand.columns(), expand.projectionLists());
            case Relation.Unnest unnest ->
                links.add(Relations.findIds(concatenate(unnest.columns(), List.of(unnest.source()))));
            case Relation.Values _ -> {
                links.add(Relations.findOutputs(node));
                testedIds.or(Relations.findOutputs(node));
            }
            case Relation.Generated _, Relation.Recursion _ -> links.add(Relations.findOutputs(node));
            case Relation.RandomColumn random -> addLink(random.column(), Relations.findIds(random.fields()));
            case Relation.Sort _,
                    Relation.Barrier _,
                    Relation.RuntimeFilter _,
                    Relation.Snapshot _,
                    Relation.RecursiveReference _ -> {}
        }
    }

    private void addScan(Scan scan) {
        testedIds.or(findReadIds(scan));
        if (scan.findLookupKey() == null) {
            storedScans.add(scan);
            identifierLinks.add(findIdentifierIds(scan));
        }
    }

    /** Connected scans of one table may pair each row with itself, which equates the copies of all their columns. */
    private void addSelfJoinLinks(Scan scan) {
        BitSet connectedIds = findClosure(Relations.findOutputs(scan), links);
        Map<String, BitSet> idsByName = new HashMap<>();
        storedScans.stream()
                .filter(other -> other.table().name().equals(scan.table().name())
                        && Relations.findOutputs(other).intersects(connectedIds))
                .flatMap(other -> other.columns().entrySet().stream())
                .forEach(column -> idsByName
                        .computeIfAbsent(column.getValue().name(), _ -> new BitSet())
                        .set(column.getKey().index()));
        identifierLinks.addAll(idsByName.values());
    }

    private BitSet findIdentifierIds(Scan scan) {
        return Relations.findIds(scan.columns().keySet().stream()
                .filter(column -> identifiesRows(scan, List.of(column)))
                .toList());
    }

    private boolean identifiesRows(Scan scan, List<ColumnReference> columns) {
        return estimator.countRowsPerKey(scan, columns) < MAX_ROWS_PER_IDENTIFIER;
    }

    /** A join with a constant selects rows as a comparison with it does. */
    private void addAssignment(ColumnReference column, Expression value) {
        addLink(column, findValueIds(List.of(value)));
        if (Expressions.findColumns(value).isEmpty()) {
            testedIds.set(column.index());
        }
    }

    private void addJoin(Join join) {
        BitSet rightIds = Relations.findOutputs(join.right());
        for (Expression condition : join.conditions()) {
            JoinKey key = JoinKey.match(condition, rightIds);
            BitSet ids = findValueIds(List.of(condition));
            if (key == null || Relations.findIds(List.of(key.left())).isEmpty()) {
                testedIds.or(ids);
            } else {
                links.add(ids);
            }
        }
        // A mark selects the rows of some keys, as a condition does.
        if (join.mark() != null) {
            addLink(join.mark(), findReadIds(join));
        }
    }

    private void addColumnLinks(List<ColumnReference> outputs, List<? extends List<? extends Expression>> sourceLists) {
        for (List<? extends Expression> sources : sourceLists) {
            for (int index = 0; index < outputs.size(); index++) {
                addLink(outputs.get(index), findValueIds(List.of(sources.get(index))));
            }
        }
    }

    private void addLink(ColumnReference column, BitSet sourceIds) {
        links.add(Relations.unite(sourceIds, Expressions.findColumns(column)));
    }

    private BitSet findArgumentIds(Aggregation aggregation) {
        ColumnReference argument = aggregation.argument();
        return argument == null || (aggregation.function() == AggregateCall.Function.COUNT && isScanned(argument))
                ? new BitSet()
                : Expressions.findColumns(argument);
    }

    /** A test of a scanned column for NULL reveals nothing about its other values. */
    private BitSet findValueIds(Collection<? extends Expression> expressions) {
        BitSet ids = new BitSet();
        for (Expression expression : expressions) {
            if (!(expression instanceof Call call)) {
                Expressions.collectColumns(expression, ids);
            } else if (!isNullTest(call) || !isScanned(call.arguments().getFirst())) {
                ids.or(findValueIds(call.arguments()));
            }
        }
        return ids;
    }

    private boolean isScanned(Expression value) {
        return value instanceof ColumnReference column && scannedIds.get(column.index());
    }

    private static boolean isNullTest(Call call) {
        return Scalars.isCall(call, ScalarFunction.IS_NULL) || Scalars.isCall(call, ScalarFunction.IS_NOT_NULL);
    }

    private static BitSet findClosure(BitSet startIds, List<BitSet> allLinks) {
        BitSet ids = (BitSet) startIds.clone();
        int previousCount = 0;
        while (ids.cardinality() > previousCount) {
            previousCount = ids.cardinality();
            for (BitSet link : allLinks) {
                if (link.intersects(ids)) {
                    ids.or(link);
                }
            }
        }
        return ids;
    }
}
