package dev.zaffre.sql.physical;

import static dev.zaffre.sql.logical.Relations.concatenate;

import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.WindowCall;
import dev.zaffre.sql.logical.Relation.RankLimit;
import dev.zaffre.sql.logical.Relation.Window;
import dev.zaffre.sql.optimizer.Estimator;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Distributes one window: each partition goes to one task, which sorts its rows. */
record WindowPlanner(Fragmenter fragmenter, Window window) {
    /** A rank filter takes time in proportion to its limit for each row that it keeps. */
    private static final int MAX_FILTERED_RANK = 1_000;

    /** A rank filter costs more than it saves unless each worker has this many rows for each one within the limit. */
    private static final int MIN_FILTER_REDUCTION = 8;

    /** Fewer rows fit the cache, so hashing them to buckets would not speed up their sort. */
    private static final double MIN_GROUPED_ROW_COUNT = 100_000;

    RowStream plan(List<ColumnReference> required) {
        Map<ColumnReference, WindowCall> calls = new LinkedHashMap<>(window.calls());
        calls.keySet().retainAll(required);
        if (calls.isEmpty()) {
            return fragmenter.plan(window.input(), required);
        }
        List<ColumnReference> outputs = required.stream()
                .filter(column -> !calls.containsKey(column))
                .distinct()
                .toList();
        List<ColumnReference> inputs = new ArrayList<>(outputs);
        window.listSortKeys().forEach(key -> inputs.add(key.column()));
        calls.values().forEach(call -> call.listColumns().forEach(inputs::add));
        List<ColumnReference> layout = fragmenter.listColumns(inputs);
        RowStream input =
                distribute(filterRanks(fragmenter.plan(window.input(), layout).select(layout)));
        RowStream rows = input.sortTasks(
                window.listSortKeys(),
                !input.hasOneTask() && fragmenter.estimator.estimateRowCount(window.input()) >= MIN_GROUPED_ROW_COUNT);
        List<WindowCall> positionalCalls = calls.values().stream()
                .map(call -> call.mapColumns(column -> (ColumnReference) RowStream.toPositions(column, layout)))
                .toList();
        UnaryOperator<PlanNode> step = node -> new PlanNode.Window(
                node,
                RowStream.findPositions(window.partitionKeys(), layout),
                rows.toSortKeys(window.order()),
                RowStream.findPositions(outputs, layout),
                positionalCalls);
        return rows.append(step, concatenate(outputs, calls.keySet())).withTaskOrder(rows.taskOrder());
    }

    private RowStream filterRanks(RowStream input) {
        Estimator estimator = fragmenter.estimator;
        RankLimit limit = window.rankLimit();
        if (limit == null
                || limit.maxRank() > MAX_FILTERED_RANK
                || window.order().isEmpty()
                || estimator.estimateRowCount(window)
                                * MIN_FILTER_REDUCTION
                                * estimator.estimateWorkerCount(window.input())
                        > estimator.estimateRowCount(window.input())) {
            return input;
        }
        List<Integer> keys = RowStream.findPositions(window.partitionKeys(), input.layout());
        return input.append(
                        node -> new PlanNode.RankFilter(
                                node, keys, input.toSortKeys(window.order()), (int) limit.maxRank(), limit.isDense()),
                        input.layout())
                .withTaskOrder(input.taskOrder());
    }

    private RowStream distribute(RowStream input) {
        if (input.colocates(window.partitionKeys())) {
            return input.moveToWorkers();
        }
        // A rank filter may keep every row, so the tasks are those of the whole input.
        double rowCount = fragmenter.estimator.estimateRowCount(window.input());
        return window.partitionKeys().isEmpty()
                ? fragmenter.builder.gather(input, null, rowCount).moveToWorkers()
                : fragmenter.builder.partition(input, window.partitionKeys(), rowCount);
    }
}
