package dev.zaffre.sql.optimizer;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.zaffre.plan.Expression;
import dev.zaffre.sql.logical.JoinKey;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.optimizer.JoinGraph.Step;
import dev.zaffre.sql.optimizer.JoinInputs.Input;
import dev.zaffre.sql.optimizer.JoinPolicy.Image;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cheapest bushy tree of joins without a cross product, by dynamic programming over the subsets of its inputs. A subset is a
 * bit mask; journal/estimates-and-join-order.md.
 */
final class JoinEnumerator {
    /** The cheapest way to join a subset: one input, or the join of the subsets {@code probeMask} and {@code buildMask}. */
    private record Tree(double cost, int probeMask, int buildMask) {}

    private record MaskPair(int probeMask, int buildMask) {}

    private final JoinPolicy policy;
    private final JoinInputs graph;
    private final List<Input> inputs;
    private final BiFunction<Relation, Step, Relation> stepJoiner;
    private final CostModel.JoinCosts costs;
    private final @Nullable Tree[] trees;
    private final double[] rowCounts;
    private final double[] tableRowCounts;
    private final double[] sizes;
    private final Map<MaskPair, List<JoinKey>> keysByJoin = new HashMap<>();

    /** {@code stepJoiner} applies a step to a relation. */
    JoinEnumerator(PlanningContext context, JoinInputs graph, BiFunction<Relation, Step, Relation> stepJoiner) {
        this.policy = context.joinPolicy();
        this.graph = graph;
        this.inputs = graph.getInputs();
        this.stepJoiner = stepJoiner;
        this.costs = new CostModel.JoinCosts(
                policy.catalog().getWorkerCount(), policy.limits().partitionedJoinRowCount());
        this.trees = new Tree[1 << inputs.size()];
        this.rowCounts = new double[trees.length];
        this.sizes = new double[trees.length];
        this.tableRowCounts = new double[trees.length];
    }

    /** Returns the join of all inputs; absent if that needs a cross product. */
    @Nullable
    Relation findCheapestTree() {
        for (int mask = 1; mask < trees.length; mask++) {
            Input first = getFirstInput(mask);
            sizes[mask] = Math.max(sizes[mask & (mask - 1)], first.size());
            tableRowCounts[mask] = Math.max(tableRowCounts[mask & (mask - 1)], first.tableRowCount());
            if (Integer.bitCount(mask) == 1) {
                rowCounts[mask] = first.rowCount();
                trees[mask] = new Tree(CostModel.estimateScanCost(first.scannedRowCount(), first.rowCount()), 0, 0);
            } else {
                chooseTree(mask);
            }
        }
        return trees[trees.length - 1] == null ? null : buildRelation(trees.length - 1);
    }

    private void chooseTree(int mask) {
        // Among equal costs, the inputs keep the order in which they are written.
        for (int buildMask = (mask - 1) & mask; buildMask > 0; buildMask = (buildMask - 1) & mask) {
            int probeMask = mask ^ buildMask;
            if (trees[probeMask] != null && trees[buildMask] != null && graph.canJoin(probeMask, buildMask)) {
                Tree best = trees[mask];
                if (best == null) {
                    rowCounts[mask] = graph.estimateRowCount(mask);
                }
                double cost = estimateCost(probeMask, buildMask);
                if (best == null || cost < best.cost()) {
                    trees[mask] = new Tree(cost, probeMask, buildMask);
                }
            }
        }
    }

    private double estimateCost(int probeMask, int buildMask) {
        double probeRowCount = rowCounts[probeMask];
        double buildRowCount = rowCounts[buildMask];
        double buildCost = requireNonNull(trees[buildMask]).cost();
        double joinCost = costs.estimatePartitionedCost(probeRowCount, buildRowCount) + buildCost;
        Image image = chooseImage(probeMask, buildMask);
        if (image == Image.PRIVATE && JoinPolicy.fitsImage(buildRowCount, policy.getMaxImageSize())) {
            joinCost = Math.min(joinCost, costs.estimateBroadcastCost(probeRowCount, buildRowCount) + buildCost);
        } else if (image.isShared()) {
            Scan scan = (Scan) getFirstInput(buildMask).relation();
            double imageRowCount = (double) scan.table().rowCount();
            if (JoinPolicy.fitsImage(imageRowCount, policy.getMaxImageSize(scan.table()))) {
                joinCost = image == Image.REUSED
                                && (isSmallerSide(buildMask, probeMask)
                                        || policy.hasUniqueImage(scan, listKeys(probeMask, buildMask)))
                        ? CostModel.estimateSharedProbeCost(probeRowCount, imageRowCount)
                        : Math.min(joinCost, costs.estimateBroadcastCost(probeRowCount, imageRowCount) + buildCost);
            }
        }
        return requireNonNull(trees[probeMask]).cost()
                + joinCost
                + CostModel.estimateOutputCost(rowCounts[probeMask | buildMask]);
    }

    private Image chooseImage(int probeMask, int buildMask) {
        Input input = getFirstInput(buildMask);
        if (Integer.bitCount(buildMask) > 1 || !(input.relation() instanceof Scan scan)) {
            return Image.PRIVATE;
        }
        return policy.chooseImage(scan, listKeys(probeMask, buildMask), tableRowCounts[probeMask]);
    }

    /**
     * Returns whether the table {@code buildMask} may count on a shared image that does not exist yet. If smaller inputs could probe it for free, every worker
     * would keep the largest table. The groups of a large table count as large only for a dimension.
     */
    private boolean isSmallerSide(int buildMask, int probeMask) {
        Input input = getFirstInput(buildMask);
        if (input.step() != null || input.size() < sizes[probeMask]) {
            return true;
        }
        return input.tableRowCount() < tableRowCounts[probeMask]
                ? !policy.estimator()
                        .repeatsKeys(
                                (Scan) input.relation(),
                                Lists.transform(listKeys(probeMask, buildMask), JoinKey::right))
                : input.size() == sizes[probeMask] && rowCounts[buildMask] <= rowCounts[probeMask];
    }

    /** Returns the keys of the join with the single input {@code buildMask}. */
    private List<JoinKey> listKeys(int probeMask, int buildMask) {
        Input input = getFirstInput(buildMask);
        Step step = input.step();
        return keysByJoin.computeIfAbsent(
                new MaskPair(probeMask & graph.getNeighborMask(Integer.numberOfTrailingZeros(buildMask)), buildMask),
                _ -> JoinKey.list(
                        step == null ? graph.listConjuncts(probeMask, buildMask) : step.conditions(),
                        Relations.findOutputs(input.relation())));
    }

    private Relation buildRelation(int mask) {
        Tree tree = requireNonNull(trees[mask]);
        if (tree.buildMask() == 0) {
            return Relations.filter(getFirstInput(mask).relation(), graph.listConjuncts(0, mask));
        }
        Relation probe = buildRelation(tree.probeMask());
        List<Expression> conjuncts = graph.listConjuncts(tree.probeMask(), tree.buildMask());
        Step step = Integer.bitCount(tree.buildMask()) == 1
                ? getFirstInput(tree.buildMask()).step()
                : null;
        return step == null
                ? new Join(JoinKind.INNER, probe, buildRelation(tree.buildMask()), conjuncts)
                : Relations.filter(stepJoiner.apply(probe, step), conjuncts);
    }

    private Input getFirstInput(int mask) {
        return inputs.get(Integer.numberOfTrailingZeros(mask));
    }
}
