package dev.zaffre.sql.optimizer;

import dev.zaffre.plan.Expression;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.sql.logical.Comparisons;
import dev.zaffre.sql.logical.KeySource;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.RuntimeFilter;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.optimizer.FilterSources.Candidate;
import dev.zaffre.sql.optimizer.FilterTargets.Target;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What a runtime filter costs and saves, in nanoseconds of CPU time of the whole cluster. */
public record FilterCosts(PlanningContext context) {
    /** One filter has at most this many words, which is 256 MB. */
    public static final int MAX_WORD_COUNT = 1 << 25;

    /** After an image has proved too large, a join with a table above this part of the limit is likely to be partitioned. */
    private static final int FALLBACK_SIZE_DIVISOR = 8;

    private static final double MAX_RETAINED_FRACTION = 0.7;
    private static final double TEST_COST = 3;
    private static final double SCAN_COST = 1.5;
    private static final double DECODE_COST = 1.5;
    private static final double SHARED_PROBE_COST = 15;
    private static final double SHUFFLE_COST = 100;
    private static final double LOOKUP_COST = 100;
    private static final double BUILD_COST = 100;
    private static final double SORT_COST = 100;

    /** A key is sent to its builder while other cores wait, and each worker then gets its share of the filter. */
    private static final double KEY_COST = 40;

    private static final double KEY_COST_PER_WORKER = 2;

    /** Each worker of the filtered scan waits for a further stage. */
    private static final double STAGE_COST_PER_WORKER = 8e6;

    /** Each worker waits while one task stores a row of a probe side, and another joins it. */
    private static final double SNAPSHOT_COST = 100;

    private static final double SHARED_IMAGE_COST = 300_000;

    /** Returns the fraction of the rows of {@code relation} that the filters of later joins retain. Estimates do not include it. */
    public static double estimateRetainedFraction(Relation relation) {
        return multiplyFractions(collectFilters(relation));
    }

    static double multiplyFractions(Map<KeySource, Double> fractions) {
        return fractions.values().stream().reduce(1.0, (a, b) -> a * b);
    }

    /** Returns the retained fraction of each filter in {@code relation} that belongs to a later join. */
    static Map<KeySource, Double> collectFilters(Relation relation) {
        Map<KeySource, Double> fractions = new LinkedHashMap<>();
        collectFilters(relation, 0, fractions);
        return fractions;
    }

    private static void collectFilters(Relation node, int joinCount, Map<KeySource, Double> fractions) {
        if (node instanceof RuntimeFilter filter && filter.joinCount() >= joinCount) {
            fractions.merge(filter.source(), filter.retainedFraction(), Math::min);
        }
        if (node instanceof Join join) {
            collectFilters(join.left(), joinCount + 1, fractions);
            if (join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI) {
                collectFilters(join.right(), joinCount + 1, fractions);
            }
        } else if (node instanceof Relation.Union union) {
            // A filter counts only if every input has it.
            Map<KeySource, Double> common = null;
            for (Relation input : union.inputs()) {
                Map<KeySource, Double> inputFractions = new LinkedHashMap<>();
                collectFilters(input, joinCount, inputFractions);
                if (common == null) {
                    common = inputFractions;
                } else {
                    common.keySet().retainAll(inputFractions.keySet());
                    common.replaceAll(
                            (source, fraction) -> Math.max(fraction, inputFractions.getOrDefault(source, 1.0)));
                }
            }
            fractions.putAll(common == null ? Map.of() : common);
        } else {
            Relations.listInputs(node).forEach(input -> collectFilters(input, joinCount, fractions));
        }
    }

    double estimateRowCount(Relation relation) {
        return context.estimator().estimateRowCount(relation) * estimateRetainedFraction(relation);
    }

    /** Returns whether a join reads {@code right} at no cost to the query, or by key, so that a filter of it saves nothing. */
    boolean isSharedOrLookup(Relation right) {
        if (!(right instanceof Scan scan)) {
            return false;
        }
        JoinPolicy policy = context.joinPolicy();
        long maxImageSize = policy.limits().maxImageSize() / (policy.avoidsBroadcasts() ? FALLBACK_SIZE_DIVISOR : 1);
        return scan.findLookupKey() != null
                || (policy.isShareable(scan.table())
                        && JoinPolicy.fitsImage((double) scan.table().rowCount(), maxImageSize));
    }

    /** As {@link #isSharedOrLookup}, for the right side of {@code join}. A self-join has no shared image of a large table. */
    boolean probesSharedOrLookup(Join join) {
        return isSharedOrLookup(join.right())
                && (JoinOrderer.isLookup(join.right())
                        || context.joinPolicy().chooseImage(join).isShared());
    }

    double estimateBuildCost(Join join) {
        return probesSharedOrLookup(join) ? 0 : BUILD_COST * estimateRowCount(join.right());
    }

    /** A scan absorbs the join with a shared image, and so is no slower than with a filter. */
    double estimateProbeCost(Join join) {
        double rowCost = join.right() instanceof Scan scan && probesSharedOrLookup(join)
                ? scan.findLookupKey() == null ? 0 : LOOKUP_COST
                : context.joinPolicy().avoidsBroadcasts()
                        ? SHUFFLE_COST
                        : estimateHashCost(estimateRowCount(join.right()));
        return rowCost * estimateRowCount(join.left());
    }

    /** Returns what {@code node}, which has one input, spends on its rows. */
    double estimateNodeCost(Relation node) {
        return switch (node) {
            case Aggregate aggregate -> estimateHashCost(estimateRowCount(node)) * estimateRowCount(aggregate.input());
            case Relation.Sort _, Relation.Window _ ->
                SORT_COST * estimateRowCount(Relations.listInputs(node).getFirst());
            default -> 0;
        };
    }

    /** Returns the saving of a filter that retains {@code fraction} of the rows of {@code target}, without the cost of its source. */
    double estimateSaving(Target target, double fraction) {
        double rowCount = estimateRowCount(target.rows());
        double earlierFraction = target.earlierFilters().stream()
                .mapToDouble(RuntimeFilter::retainedFraction)
                .reduce(1, (a, b) -> a * b);
        double decodeCost = target.laterCost() > 0 && target.rows() instanceof Scan ? DECODE_COST : 0;
        double saving = fraction > MAX_RETAINED_FRACTION
                ? 0
                : (1 - fraction) * (target.laterCost() + decodeCost * rowCount * earlierFraction);
        return saving - TEST_COST * rowCount * earlierFraction;
    }

    /** Returns the cost of creating the filter of {@code source} for {@code workerCount} workers. */
    double estimateSourceCost(Candidate source, int workerCount) {
        if (source.kind() == KeySource.Kind.SHARED_IMAGE) {
            return SHARED_IMAGE_COST;
        }
        double rowCount = estimateRowCount(source.rows());
        double keyCount = estimateKeyCount(source.rows(), source.keys());
        if (keyCount > (double) PlanNode.BuildRuntimeFilter.MAX_KEYS_PER_WORD * MAX_WORD_COUNT) {
            return Double.MAX_VALUE;
        }
        return STAGE_COST_PER_WORKER * workerCount
                + (source.kind() == KeySource.Kind.PROBE_SIDE
                        ? STAGE_COST_PER_WORKER * workerCount + SNAPSHOT_COST * workerCount * rowCount
                        : 0)
                + (source.kind() == KeySource.Kind.SUBQUERY ? estimateEvaluationCost(source.rows()) : 0)
                + Math.min(KEY_COST, estimateHashCost(keyCount)) * rowCount
                + (KEY_COST + KEY_COST_PER_WORKER * workerCount) * keyCount;
    }

    /** Returns the distinct {@code keys} of {@code rows}. */
    public double estimateKeyCount(Relation rows, List<Expression> keys) {
        return Math.min(
                estimateRowCount(rows),
                context.estimator().estimateGroupCount(rows, context.columns().list(Relations.findIds(keys))));
    }

    private double estimateEvaluationCost(Relation node) {
        double ownCost = switch (node) {
            case Scan scan -> {
                long rowCount = context.uniqueKeys().catalog().countCandidateRows(scan.toPlanNode(List.of()));
                yield SCAN_COST
                        * (double) Math.min(rowCount, scan.table().rowCount())
                        * scan.filters().stream()
                                .mapToDouble(this::estimateFilterCost)
                                .reduce(1, Double::sum);
            }
            case Join join ->
                probesSharedOrLookup(join)
                        ? Math.min(SHARED_PROBE_COST, estimateHashCost(Estimator.countLargestTable(join.right())))
                                * estimateRowCount(join.left())
                        : estimateBuildCost(join) + estimateProbeCost(join);
            case RuntimeFilter filter -> TEST_COST * estimateRowCount(filter.input());
            default -> estimateNodeCost(node);
        };
        return ownCost
                + Relations.listInputs(node).stream()
                        .filter(input -> !(node instanceof Join join
                                && input.equals(join.right())
                                && probesSharedOrLookup(join)))
                        .mapToDouble(this::estimateEvaluationCost)
                        .sum();
    }

    /** Returns the cost of {@code filter}, in units of {@link #SCAN_COST}. */
    private double estimateFilterCost(Expression filter) {
        return DimensionMatches.readsFlatStrings(filter, context.columns(), context.estimator())
                ? 20
                : Comparisons.findComparedColumn(filter) == null ? 1.5 : 0.2;
    }

    /** Returns the cost of a row in a hash table of {@code keyCount} keys. A large one misses the CPU cache, or is partitioned. */
    private static double estimateHashCost(double keyCount) {
        return keyCount < 50_000 ? 4 : keyCount < 200_000 ? 10 : SHUFFLE_COST;
    }
}
