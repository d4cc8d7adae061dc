package dev.zaffre.sql.optimizer;

import dev.zaffre.plan.Expression;
import dev.zaffre.sql.logical.JoinKey;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.optimizer.JoinGraph.Step;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The leaves and steps of a {@link JoinGraph} that {@link JoinEnumerator} orders, and their conditions in terms of bit masks. */
final class JoinInputs {
    /** The search visits 3 to the power of this many pairs of subsets, in a few milliseconds. */
    private static final int MAX_INPUT_COUNT = 12;

    /** A larger graph is ordered greedily. */
    private static final int MAX_GRAPH_SIZE = 30;

    /**
     * A leaf, or the right side of {@code step}.
     *
     * @param tableRowCount the rows of the largest table that it reads
     * @param size see {@link JoinPolicy#measureInput}
     * @param scannedRowCount the rows that are read to filter it
     */
    record Input(
            Relation relation,
            @Nullable Step step,
            BitSet outputIds,
            double rowCount,
            double tableRowCount,
            double size,
            double scannedRowCount) {}

    /** A conjunct, and the inputs whose columns it reads. */
    private record Conjunct(Expression predicate, int mask) {}

    /** An equality of an expression of the input {@code inputMask} with one of the inputs {@code otherMask}. */
    private record Key(int inputMask, int otherMask) {}

    /** A factor of the row count of every subset that contains {@code mask}. */
    private record Factor(int mask, double value) {}

    private final Estimator estimator;
    private final List<Input> inputs;
    private final List<Conjunct> conjuncts = new ArrayList<>();
    private final List<Key> keys = new ArrayList<>();
    private final List<Factor> factors = new ArrayList<>();

    /** For each step, the inputs that must precede it; -1 if it needs a column that none has. */
    private final int[] requiredMasks;

    private final int[] neighborMasks;
    private int stepMask;

    private JoinInputs(Estimator estimator, List<Input> inputs, JoinGraph graph) {
        this.estimator = estimator;
        this.inputs = inputs;
        this.requiredMasks = new int[inputs.size()];
        this.neighborMasks = new int[inputs.size()];
        for (int index = 0; index < inputs.size(); index++) {
            Step step = inputs.get(index).step();
            if (step != null) {
                stepMask |= 1 << index;
                requiredMasks[index] = findMask(
                        Relations.subtract(Relations.findIds(step.conditions()), Relations.findOutputs(step.right())));
                addNeighbors(Math.max(0, requiredMasks[index]) | (1 << index));
            }
        }
        for (Expression predicate : graph.conjuncts) {
            int mask = findMask(graph.findColumns(predicate));
            if (mask > 0) {
                conjuncts.add(new Conjunct(predicate, mask));
                addNeighbors(mask);
            }
        }
    }

    /**
     * Returns the inputs to enumerate; absent if there is no choice or the graph is too large. It omits lookups and what depends on
     * them, which come last. Of too many inputs, it omits those that only add columns.
     */
    static @Nullable JoinInputs select(JoinPolicy policy, List<Relation> leaves, List<Step> steps, JoinGraph graph) {
        if (leaves.size() + steps.size() > MAX_GRAPH_SIZE
                || leaves.stream().anyMatch(Relations::hasRecursiveReference)) {
            return null;
        }
        List<Input> inputs = new ArrayList<>();
        leaves.forEach(leaf -> addInput(policy, leaf, null, inputs));
        steps.forEach(step -> addInput(policy, step.right(), step, inputs));
        BitSet allIds = inputs.stream().map(Input::outputIds).reduce(new BitSet(), Relations::unite);
        if (allIds.cardinality()
                < inputs.stream()
                        .mapToInt(input -> input.outputIds().cardinality())
                        .sum()) {
            // The order decides which of two inputs supplies a column that both offer.
            return null;
        }
        while (inputs.size() > 1) {
            JoinInputs selection = new JoinInputs(policy.estimator(), List.copyOf(inputs), graph);
            int omittedIndex = selection.findInputToOmit();
            if (omittedIndex < 0) {
                return inputs.size() > MAX_INPUT_COUNT ? null : selection.addEstimates();
            }
            inputs.remove(omittedIndex);
        }
        return null;
    }

    List<Input> getInputs() {
        return inputs;
    }

    /** Returns the inputs that share a condition with the input at {@code index}. */
    int getNeighborMask(int index) {
        return neighborMasks[index];
    }

    /** Returns the conjuncts that a tree of all inputs evaluates. */
    List<Expression> listConjuncts() {
        return conjuncts.stream().map(Conjunct::predicate).toList();
    }

    /** Returns the conjuncts that become available when {@code buildMask} joins {@code probeMask}, or with no probe those of one leaf. */
    List<Expression> listConjuncts(int probeMask, int buildMask) {
        boolean isBuildFiltered = probeMask != 0 && !isStep(buildMask);
        return conjuncts.stream()
                .filter(conjunct -> contains(probeMask | buildMask, conjunct.mask())
                        && !contains(probeMask, conjunct.mask())
                        && !(isBuildFiltered && contains(buildMask, conjunct.mask())))
                .map(Conjunct::predicate)
                .toList();
    }

    /** Returns whether {@code buildMask} is a step that is ready, has a key, or has only one row. */
    boolean canJoin(int probeMask, int buildMask) {
        if (isStep(probeMask)) {
            return false;
        }
        int buildIndex = Integer.numberOfTrailingZeros(buildMask);
        if (isStep(buildMask)) {
            return contains(probeMask, requiredMasks[buildIndex]);
        }
        for (Key key : keys) {
            if ((contains(buildMask, key.inputMask()) && contains(probeMask, key.otherMask()))
                    || (contains(probeMask, key.inputMask()) && contains(buildMask, key.otherMask()))) {
                return true;
            }
        }
        return Integer.bitCount(buildMask) == 1
                && isSingleRow(inputs.get(buildIndex).relation());
    }

    /** Returns the rows of the join of {@code mask}, which do not depend on its order. */
    double estimateRowCount(int mask) {
        double rowCount = 1;
        for (Factor factor : factors) {
            rowCount *= contains(mask, factor.mask()) ? factor.value() : 1;
        }
        return Math.clamp(rowCount, 1, Estimator.MAX_ROW_COUNT);
    }

    private static void addInput(JoinPolicy policy, Relation relation, @Nullable Step step, List<Input> inputs) {
        if (JoinOrderer.isLookup(relation)) {
            return;
        }
        BitSet outputIds =
                step == null || step.kind().emitsRightColumns() ? Relations.findOutputs(relation) : new BitSet();
        if (step != null && step.mark() != null) {
            outputIds.set(step.mark().index());
        }
        double rowCount = Math.max(1, policy.estimator().estimateRowCount(relation));
        inputs.add(new Input(
                relation,
                step,
                outputIds,
                rowCount,
                step != null ? 0 : Math.max(rowCount, JoinPolicy.countRepresentedRows(relation)),
                step != null ? 0 : policy.measureInput(relation),
                relation instanceof Scan scan ? policy.estimator().countScannedRows(scan) : 0));
    }

    /** An estimate of one row is often wrong, and a cross product would multiply its error. */
    private static boolean isSingleRow(Relation relation) {
        return switch (relation) {
            case Relation.Aggregate aggregate -> aggregate.keys().isEmpty();
            case Relation.Values values -> values.rows().size() <= 1;
            case Relation.Sort sort -> sort.limit() <= 1;
            case Relation.Filter _, Relation.Extend _, Relation.Barrier _ ->
                isSingleRow(Relations.listInputs(relation).getFirst());
            default -> false;
        };
    }

    /** Returns the index of a step that is never ready, or among too many inputs that of the least selective one with one neighbor. */
    private int findInputToOmit() {
        for (int index = 0; index < inputs.size(); index++) {
            if (requiredMasks[index] < 0) {
                return index;
            }
        }
        if (inputs.size() <= MAX_INPUT_COUNT) {
            return -1;
        }
        addEstimates();
        return IntStream.range(0, inputs.size())
                .filter(index -> Integer.bitCount(neighborMasks[index]) == 1)
                .filter(index -> inputs.get(index).step() != null
                        || inputs.get(index).tableRowCount()
                                <= inputs.get(Integer.numberOfTrailingZeros(neighborMasks[index]))
                                        .tableRowCount())
                .boxed()
                .max(Comparator.comparingDouble(index ->
                        estimateRowCount((1 << index) | neighborMasks[index]) / estimateRowCount(neighborMasks[index])))
                .orElse(-1);
    }

    private JoinInputs addEstimates() {
        for (int index = 0; index < inputs.size(); index++) {
            Input input = inputs.get(index);
            Step step = input.step();
            factors.add(new Factor(
                    1 << index, step == null ? input.rowCount() : estimateFanOut(step, requiredMasks[index])));
        }
        Map<Integer, List<Expression>> predicatesByMask = new LinkedHashMap<>();
        for (Conjunct conjunct : conjuncts) {
            predicatesByMask
                    .computeIfAbsent(conjunct.mask(), _ -> new ArrayList<>())
                    .add(conjunct.predicate());
            for (int index = 0; index < inputs.size(); index++) {
                int otherMask = conjunct.mask() & ~(1 << index);
                if (otherMask != 0
                        && otherMask != conjunct.mask()
                        && JoinKey.match(conjunct.predicate(), inputs.get(index).outputIds()) != null) {
                    keys.add(new Key(1 << index, otherMask));
                }
            }
        }
        predicatesByMask.forEach(
                (mask, predicates) -> factors.add(new Factor(mask, estimateSelectivity(mask, predicates))));
        return this;
    }

    private double estimateFanOut(Step step, int requiredMask) {
        return Integer.bitCount(requiredMask) == 1
                ? estimator.estimateFanOut(new Join(
                        step.kind(),
                        inputs.get(Integer.numberOfTrailingZeros(requiredMask)).relation(),
                        step.right(),
                        step.conditions()))
                : estimator.estimateFanOut(step.kind(), step.right(), step.conditions());
    }

    private double estimateSelectivity(int mask, List<Expression> predicates) {
        if (Integer.bitCount(mask) != 2) {
            return estimator.estimateSelectivity(predicates);
        }
        Input left = inputs.get(Integer.numberOfTrailingZeros(mask));
        Input right = inputs.get(Integer.numberOfTrailingZeros(Integer.highestOneBit(mask)));
        return estimator.estimateFanOut(new Join(JoinKind.INNER, left.relation(), right.relation(), predicates))
                / right.rowCount();
    }

    /** Returns the inputs that offer {@code ids}, or -1 if they lack one of them. */
    private int findMask(BitSet ids) {
        BitSet missingIds = (BitSet) ids.clone();
        int mask = 0;
        for (int index = 0; index < inputs.size(); index++) {
            mask |= ids.intersects(inputs.get(index).outputIds()) ? 1 << index : 0;
            missingIds.andNot(inputs.get(index).outputIds());
        }
        return missingIds.isEmpty() ? mask : -1;
    }

    private void addNeighbors(int mask) {
        for (int index = 0; index < inputs.size(); index++) {
            neighborMasks[index] |= contains(mask, 1 << index) ? mask & ~(1 << index) : 0;
        }
    }

    private boolean isStep(int mask) {
        return Integer.bitCount(mask) == 1 && contains(stepMask, mask);
    }

    private static boolean contains(int mask, int subset) {
        return (subset & ~mask) == 0;
    }
}
