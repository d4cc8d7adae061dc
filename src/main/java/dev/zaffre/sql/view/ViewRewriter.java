package dev.zaffre.sql.view;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.MaterializedView;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.access.Catalog;
import dev.zaffre.plan.access.Securable;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Decomposition;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Barrier;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relation.Union;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.SharedOperands;
import dev.zaffre.sql.logical.UniqueKeys;
import dev.zaffre.sql.logical.ViewBarriers;
import dev.zaffre.sql.optimizer.AggregationBelowExpand;
import dev.zaffre.sql.optimizer.CostModel;
import dev.zaffre.sql.optimizer.Estimator;
import dev.zaffre.sql.optimizer.Optimizer;
import dev.zaffre.sql.optimizer.OptimizerRule;
import dev.zaffre.sql.optimizer.PlanningContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Answers the aggregations of one statement from materialized views, where their structure allows it and that costs less. */
public final class ViewRewriter {
    /** The estimates are rough, and a view has fewer columns and a layout for its groups. So base rows must be clearly cheaper. */
    private static final double VIEW_PREFERENCE = 2;

    /** Below this many nanoseconds, a view is not worth comparing with its base table, which has many more files to prune. */
    private static final double NEGLIGIBLE_COST = 1_000_000;

    private record Candidate(MaterializedView view, Relation rows, double cost) {}

    private final PlanningContext context;
    private final Catalog catalog;
    private final ColumnRegistry columns;
    private final Estimator estimator;
    private final UniqueKeys uniqueKeys;
    private final boolean isEnabled;
    private final Map<String, TableSchema> scannedTablesByName = new HashMap<>();
    private final Set<Relation> viewMerges = Sets.newIdentityHashSet();
    private final Map<String, String> reasonsByView = new HashMap<>();
    private final List<MaterializedView> viewsWithRoundedSums = new ArrayList<>();
    private boolean acceptsRoundedSums;

    public ViewRewriter(PlanningContext context, boolean isEnabled) {
        this.context = context;
        this.catalog = context.uniqueKeys().catalog();
        this.columns = context.columns();
        this.estimator = context.estimator();
        this.uniqueKeys = context.uniqueKeys();
        this.isEnabled = isEnabled;
    }

    /** Returns a relation with the rows of {@code root}, which is not yet optimized. */
    public Relation rewrite(Relation root) {
        return rewrite(root, !Relations.containsNode(root, Relation.Snapshot.class::isInstance));
    }

    /** As {@link #rewrite(Relation)}, for the rows of a snapshot. */
    public Relation rewriteSnapshot(Relation root) {
        return rewrite(root, /* isWholeStatement= */ false);
    }

    private Relation rewrite(Relation root, boolean isWholeStatement) {
        collectTables(root);
        if (!isEnabled
                || !context.isEnabled(OptimizerRule.VIEW_REWRITE)
                || !Relations.containsNode(root, ViewRewriter::ignoresOrCountsCopies)
                || !Relations.containsNode(root, this::hasViews)) {
            return root;
        }
        return SharedOperands.runMatching(
                scannedTablesByName.values().stream()
                        .flatMap(table -> catalog.listViews(table).stream())
                        .flatMap(view -> view.definition().streamRowExpressions()),
                () -> matchViews(root, isWholeStatement));
    }

    private Relation matchViews(Relation root, boolean isWholeStatement) {
        // A filter above an aggregation may decide whether a view has its rows.
        Relation filtered = new Optimizer(context).pushPredicates(root);
        acceptsRoundedSums = isWholeStatement;
        Relation rewritten = rewriteNode(filtered);
        if (!haveOneSourceEach(rewritten)) {
            acceptsRoundedSums = false;
            rewritten = rewriteNode(filtered);
        }
        return rewritten.equals(filtered) ? root : rewritten;
    }

    /**
     * A statement with exact floating-point sums expects equal results for equal rows. Those of a view are rounded, so it must then be
     * the only source of its table's rows.
     */
    private boolean haveOneSourceEach(Relation rewritten) {
        return viewsWithRoundedSums.stream().allMatch(view -> {
            Set<TableSchema> otherSources = new HashSet<>(Set.of(view.tables().getFirst()));
            catalog.listViews(view.tables().getFirst()).forEach(other -> otherSources.add(other.states()));
            otherSources.remove(view.states());
            return !Relations.containsNode(
                    rewritten, node -> node instanceof Scan scan && otherSources.contains(scan.table()));
        });
    }

    /** Returns a line for each view of the statement's tables that the user may read and {@code plan} does not scan. */
    public List<String> explainRejections(QueryPlan plan) {
        Set<String> scannedNames = plan.collectTableNames();
        return scannedTablesByName.values().stream()
                .flatMap(table -> catalog.listViews(table).stream())
                .filter(view -> !scannedNames.contains(view.states().name())
                        && catalog.getAuthorizer().canSee(Securable.ofRelation(view.name())))
                .map(view -> "Rejected view " + view.name() + ": " + getReason(view))
                .sorted()
                .toList();
    }

    private String getReason(MaterializedView view) {
        if (!isEnabled) {
            return "use_materialized_views is off";
        }
        if (!context.isEnabled(OptimizerRule.VIEW_REWRITE)) {
            return "the optimizer rule view_rewrite is disabled";
        }
        if (!mayServeUser(view)) {
            return "it reads a table on which the user has no privilege";
        }
        if (!mayShowSize(view)) {
            return "it reads a column on which neither its owner nor the user has the SELECT privilege";
        }
        String reason = reasonsByView.get(view.name());
        return reason != null
                ? "it " + reason
                : "the query needs single rows of " + view.definition().getFactTableName() + ", not their aggregates";
    }

    private void collectTables(Relation node) {
        if (node instanceof Scan scan && scan.table().lookupKey() == null) {
            scannedTablesByName.put(scan.table().name(), scan.table());
        }
        Relations.listInputs(node).forEach(this::collectTables);
    }

    private static boolean ignoresOrCountsCopies(Relation node) {
        return node instanceof Aggregate
                || (node instanceof Join join && !join.kind().emitsRightColumns());
    }

    private boolean hasViews(Relation node) {
        return node instanceof Scan scan
                && scan.table().lookupKey() == null
                && !catalog.listViews(scan.table()).isEmpty();
    }

    private Relation rewriteNode(Relation node) {
        Relation current = Relations.mapInputs(node, this::rewriteNode);
        Relation answer = switch (current) {
            case Aggregate aggregate -> answerAggregation(aggregate);
            case Join join when !join.kind().emitsRightColumns() -> answerExistenceTest(join);
            default -> null;
        };
        if (answer == null && current instanceof Aggregate aggregate && !viewMerges.isEmpty()) {
            return new RedundantMerges(aggregate, viewMerges::contains).rewrite();
        }
        return Objects.requireNonNullElse(answer, current);
    }

    /** IN and EXISTS need only the distinct values of their subquery. */
    private @Nullable Relation answerExistenceTest(Join join) {
        List<ColumnReference> keys = columns.list(
                Relations.intersect(Relations.findIds(join.conditions()), Relations.findOutputs(join.right())));
        Relation groups = JoinSideAggregation.canGroupBy(keys)
                ? answerAggregation(new Aggregate(join.right(), keys, Map.of()))
                : null;
        return groups == null ? null : join.withInputs(join.left(), groups);
    }

    private @Nullable Relation answerAggregation(Aggregate aggregate) {
        if (!hasUnaggregatedFactTable(aggregate.input())) {
            return null;
        }
        if (new AggregationBelowExpand(columns, estimator, 0).pushBelowExpand(aggregate) instanceof Aggregate merge
                && !merge.equals(aggregate)) {
            Relation rewritten = answerBelowExpand(merge.input());
            return rewritten == null ? null : new Aggregate(rewritten, merge.keys(), merge.aggregations());
        }
        Decomposition input = Decomposition.of(aggregate.input());
        if (input.base() instanceof Union union) {
            return new UnionAggregation(aggregate, input, union, columns, this::answerAggregation).rewrite();
        }
        if (ViewBarriers.hidesRows(input.base())) {
            return input.conjuncts().isEmpty()
                    ? answerBehindBarrier(aggregate)
                    : new JoinSideAggregation(
                                    aggregate,
                                    new QueryBlock(
                                            List.of(QueryBlock.Operand.createInner(input.base())),
                                            input.conjuncts(),
                                            input.assignments()),
                                    columns,
                                    this::answerBehindBarrier)
                            .rewrite();
        }
        QueryBlock block = QueryBlock.flatten(aggregate.input());
        for (QueryBlock.Operand operand : block.operands()) {
            Relation rows = operand.kind() == JoinKind.INNER && hasViews(operand.rows())
                    ? chooseView(aggregate, block, operand)
                    : null;
            if (rows != null) {
                return rows;
            }
        }
        return new JoinSideAggregation(aggregate, block, columns, this::answerAggregation).rewrite();
    }

    /** Moves a barrier above {@code aggregate}, which has no condition between them. The reader's conditions then see only its groups. */
    private @Nullable Relation answerBehindBarrier(Aggregate aggregate) {
        Decomposition input = Decomposition.of(aggregate.input());
        Relation rows = Relations.extend(((Barrier) input.base()).input(), input.assignments());
        Relation groups = answerAggregation(new Aggregate(rows, aggregate.keys(), aggregate.aggregations()));
        return groups == null ? null : new Barrier(groups, /* hidesRows= */ true);
    }

    private boolean hasUnaggregatedFactTable(Relation node) {
        return hasViews(node)
                || (!(node instanceof Aggregate)
                        && Relations.listInputs(node).stream().anyMatch(this::hasUnaggregatedFactTable));
    }

    /** Replaces the aggregation at the end of the first inputs of {@code node}. */
    private @Nullable Relation answerBelowExpand(Relation node) {
        if (node instanceof Aggregate aggregate) {
            return answerAggregation(aggregate);
        }
        Relation firstInput = Relations.listInputs(node).getFirst();
        Relation answer = answerBelowExpand(firstInput);
        return answer == null ? null : Relations.mapInputs(node, input -> input.equals(firstInput) ? answer : input);
    }

    /** A plan shows the views that it scans, so none may involve a table that both the statement and its user's listings lack. */
    private boolean mayServeUser(MaterializedView view) {
        return view.tables().stream()
                .allMatch(table -> scannedTablesByName.containsKey(table.name())
                        || catalog.getAuthorizer().canSee(Securable.ofTable(table)));
    }

    /** A plan also shows the size of a view, which an owner could define so that it is a value of a revoked column. */
    private boolean mayShowSize(MaterializedView view) {
        return catalog.getAuthorizer().canReadColumns(view.definition())
                || catalog.getAuthorizer().canSeeSize(Securable.ofRelation(view.name()));
    }

    private @Nullable Relation chooseView(Aggregate aggregate, QueryBlock block, QueryBlock.Operand fact) {
        Scan factScan = requireNonNull(fact.findScan());
        List<Candidate> candidates = new ArrayList<>();
        for (MaterializedView view : Iterables.filter(
                catalog.listViews(factScan.table()), other -> mayServeUser(other) && mayShowSize(other))) {
            switch (matchView(aggregate, block, fact, view)) {
                case ViewMatch.Rejection(String reason) -> reasonsByView.put(view.name(), reason);
                case ViewMatch.Rewrite rewrite -> {
                    Scan uncovered = rewrite.uncoveredRows();
                    double cost = estimateCost(rewrite.states(), rewrite.joinCount())
                            + (uncovered == null
                                    ? 0
                                    : estimateCost(uncovered, block.operands().size() - 1));
                    candidates.add(new Candidate(view, rewrite.rows(), cost));
                }
            }
        }
        Candidate best = candidates.stream()
                .min(Comparator.comparingDouble(Candidate::cost))
                .orElse(null);
        if (best == null) {
            return null;
        }
        boolean isCheaper = best.cost() <= NEGLIGIBLE_COST
                || best.cost() <= VIEW_PREFERENCE * estimateBaseCost(aggregate, block, factScan);
        String winnerName = isCheaper ? best.view().name() : factScan.table().name();
        for (Candidate candidate : candidates) {
            reasonsByView.put(
                    candidate.view().name(),
                    candidate.equals(best) && isCheaper
                            ? "is not needed by the final plan"
                            : "costs more than " + winnerName);
        }
        if (!isCheaper) {
            return null;
        }
        if (ViewMatch.hasExactSum(aggregate)) {
            viewsWithRoundedSums.add(best.view());
        }
        viewMerges.add(Decomposition.of(best.rows()).base());
        return best.rows();
    }

    private ViewMatch.Result matchView(
            Aggregate aggregate, QueryBlock block, QueryBlock.Operand fact, MaterializedView view) {
        ViewMatch.Result firstRejection = null;
        for (SourceMapping mapping : SourceMapping.listMappings(view, block, fact, columns)) {
            ViewMatch.Result result = new ViewMatch(aggregate, block, mapping, columns, uniqueKeys).match();
            if (result instanceof ViewMatch.Rewrite) {
                return acceptsRoundedSums || !ViewMatch.hasExactSum(aggregate) ? result : ViewMatch.ROUNDED_SUMS;
            }
            firstRejection = Objects.requireNonNullElse(firstRejection, result);
        }
        return Objects.requireNonNullElseGet(
                firstRejection, () -> new ViewMatch.Rejection("has an inner join that the query lacks"));
    }

    /** Counting the rows of a table reads none of their values. */
    private double estimateBaseCost(Aggregate aggregate, QueryBlock block, Scan fact) {
        Scan scan = block.addFilters(fact);
        return block.operands().size() == 1
                        && Relations.listExpressions(aggregate).isEmpty()
                ? CostModel.estimateStarQueryCost(countScannedRows(scan), 0, 0)
                : estimateCost(scan, block.operands().size() - 1);
    }

    private double estimateCost(Scan scan, int joinCount) {
        return CostModel.estimateStarQueryCost(countScannedRows(scan), estimator.estimateRowCount(scan), joinCount);
    }

    private double countScannedRows(Scan scan) {
        return (double) Math.min(scan.table().rowCount(), catalog.countCandidateRows(scan.toPlanNode(List.of())));
    }
}
