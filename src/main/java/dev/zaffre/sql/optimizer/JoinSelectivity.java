package dev.zaffre.sql.optimizer;

import dev.zaffre.sql.logical.JoinKey;
import dev.zaffre.sql.optimizer.ColumnEstimate.Source;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the fraction of the pairs of rows that have equal keys. Where the ranges of two keys overlap, the smaller domain is taken to
 * be a subset of the larger one; journal/estimates-and-join-order.md.
 */
final class JoinSelectivity {
    /** Distinct counts that differ by more than this factor differ by more than their error. */
    private static final double MIN_DOMAIN_RATIO = 1.1;

    /** The values of both sides of a key, and the sizes of their domains where their ranges overlap. */
    private record KeyValues(ColumnEstimate left, ColumnEstimate right, double leftSize, double rightSize) {
        KeyValues(ColumnEstimate left, ColumnEstimate right) {
            this(
                    left,
                    right,
                    left.domainSize() * left.computeOverlap(right),
                    right.domainSize() * right.computeOverlap(left));
        }

        /** A filter that has selected the values of both sides, as in a self-join, leaves both the same ones. */
        double countValues() {
            double count = Math.max(leftSize, rightSize);
            for (Map.Entry<Integer, Double> filter : left.fractionsByFilter().entrySet()) {
                count *= right.fractionsByFilter().containsKey(filter.getKey()) ? filter.getValue() : 1;
            }
            return Math.max(1, count);
        }
    }

    private record SourcePair(
            @Nullable Source left, @Nullable Source right) {}

    private JoinSelectivity() {}

    /**
     * Returns the selectivity of {@code keys}.
     *
     * @param minKeyCount the number of key combinations if the values of a key are unknown
     * @param maxKeyCount the most key combinations that the sides can draw from
     */
    static double estimateSelectivity(
            List<JoinKey> keys, ValueEstimates left, ValueEstimates right, double minKeyCount, double maxKeyCount) {
        Map<SourcePair, List<KeyValues>> keysBySources = new LinkedHashMap<>();
        boolean hasUnknownKey = false;
        double overlapFraction = 1;
        for (JoinKey key : keys) {
            ColumnEstimate leftValues = left.findEstimate(key.left());
            ColumnEstimate rightValues = right.findEstimate(key.right());
            // The count of a computed value is only an upper bound.
            if (leftValues == null || (rightValues != null && rightValues.isMeasured() && !leftValues.isMeasured())) {
                leftValues = rightValues == null ? null : ColumnEstimate.ofComputed(rightValues.domainSize());
            } else if (rightValues == null || (leftValues.isMeasured() && !rightValues.isMeasured())) {
                rightValues = ColumnEstimate.ofComputed(leftValues.domainSize());
            }
            if (leftValues == null || rightValues == null) {
                hasUnknownKey = true;
                continue;
            }
            overlapFraction *=
                    estimateRowsInOverlap(leftValues, rightValues) * estimateRowsInOverlap(rightValues, leftValues);
            keysBySources
                    .computeIfAbsent(new SourcePair(leftValues.source(), rightValues.source()), _ -> new ArrayList<>())
                    .add(new KeyValues(leftValues, rightValues));
        }
        double keyCount = 1;
        for (Map.Entry<SourcePair, List<KeyValues>> entry : keysBySources.entrySet()) {
            keyCount = Math.min(keyCount * countCombinations(entry.getKey(), entry.getValue()), maxKeyCount);
        }
        return overlapFraction / Math.max(1, hasUnknownKey ? Math.max(keyCount, minKeyCount) : keyCount);
    }

    /**
     * Returns the fraction of the rows of {@code side} whose key is in the range of {@code other}. A condition that selects fewer rows than
     * that range has, such as one year of a calendar of centuries, is taken to select rows in it, because queries ask for data that exists.
     */
    private static double estimateRowsInOverlap(ColumnEstimate side, ColumnEstimate other) {
        double overlap = side.computeOverlap(other);
        Source source = side.source();
        return source != null && source.minSelectivity() <= overlap ? 1 : overlap;
    }

    /**
     * Several columns of two tables are a composite key of one of them, and so have as many combinations as that has rows. It is the
     * smaller table, unless the larger one has values that the smaller one lacks.
     */
    private static double countCombinations(SourcePair sources, List<KeyValues> keys) {
        double combinationCount = multiply(keys, KeyValues::countValues);
        if (keys.size() == 1 || sources.left() == null || sources.right() == null) {
            return combinationCount;
        }
        double leftRowCount = sources.left().tableRowCount();
        double rightRowCount = sources.right().tableRowCount();
        double domainRatio = multiply(keys, key -> key.leftSize() / key.rightSize());
        boolean isLargerTableReferenced =
                (leftRowCount > rightRowCount ? domainRatio : 1 / domainRatio) > MIN_DOMAIN_RATIO;
        if (combinationCount <= Math.max(leftRowCount, rightRowCount)) {
            return combinationCount;
        }
        return isLargerTableReferenced == (leftRowCount > rightRowCount)
                ? leftRowCount * multiply(keys, key -> key.left().computeOverlap(key.right()))
                : rightRowCount * multiply(keys, key -> key.right().computeOverlap(key.left()));
    }

    private static double multiply(List<KeyValues> keys, ToDoubleFunction<KeyValues> factor) {
        return keys.stream().mapToDouble(factor).reduce(1, (first, second) -> first * second);
    }
}
