package dev.zaffre.sql.optimizer;

import static java.util.Objects.requireNonNull;

import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.sql.logical.Comparisons;
import dev.zaffre.sql.optimizer.ColumnEstimate.Range;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The estimated effect of conjuncts on the rows of a relation, whose columns are taken to be uniform and independent. */
final class FilterEstimate {
    private static final double DEFAULT_EQUALITY_SELECTIVITY = 0.05;
    private static final double DEFAULT_SELECTIVITY = 0.33;

    private final ColumnEstimate.Provider columns;
    private final Map<ColumnReference, Range> boundsByColumn = new HashMap<>();
    private final Map<ColumnReference, Double> selectivitiesByColumn = new HashMap<>();
    private double selectivity = 1;
    private double minSelectivity = 1;

    FilterEstimate(List<Expression> conjuncts, ColumnEstimate.Provider columns) {
        this.columns = columns;
        Map<ColumnReference, Double> listSelectivities = new HashMap<>();
        for (Expression conjunct : conjuncts) {
            ColumnReference column = Comparisons.findComparedColumn(conjunct);
            if (column != null && !Comparisons.listEqualValues(conjunct).isEmpty()) {
                // Two lists of one column are rarely independent: one is often implied by the other.
                listSelectivities.merge(column, estimateSelectivity(conjunct), Math::min);
            } else if (column == null || !tryAddBound(column, (Call) conjunct)) {
                addFactor(estimateSelectivity(conjunct));
            }
        }
        selectivitiesByColumn.putAll(listSelectivities);
        boundsByColumn.forEach((column, bounds) -> selectivitiesByColumn.merge(
                column, requireNonNull(findRange(column)).computeOverlap(bounds), Math::min));
        selectivitiesByColumn.values().forEach(this::addFactor);
    }

    double getSelectivity() {
        return selectivity;
    }

    /** Returns the selectivity of the most selective column or conjunct. */
    double getMinSelectivity() {
        return minSelectivity;
    }

    /** Returns the values of {@code column}, estimated as {@code input} in {@code inputRowCount} rows, that pass the conjuncts. */
    ColumnEstimate filterColumn(ColumnReference column, ColumnEstimate input, double inputRowCount) {
        double ownSelectivity = selectivitiesByColumn.getOrDefault(column, 1.0);
        ColumnEstimate restricted = input.restrictDomain(ownSelectivity, boundsByColumn.get(column));
        return ownSelectivity == 0
                ? restricted
                : restricted.sampleRows(inputRowCount * ownSelectivity, selectivity / ownSelectivity);
    }

    private void addFactor(double factor) {
        selectivity *= factor;
        minSelectivity = Math.min(minSelectivity, factor);
    }

    private @Nullable Range findRange(ColumnReference column) {
        ColumnEstimate estimate = columns.findEstimate(column);
        return estimate == null ? null : estimate.range();
    }

    /** Returns whether {@code comparison} is a bound that the range of {@code column} can place. */
    private boolean tryAddBound(ColumnReference column, Call comparison) {
        Literal literal = (Literal) comparison.arguments().getLast();
        Double position = Range.toNumber(literal);
        Range range = findRange(column);
        if (position == null || range == null || range.end() <= range.start()) {
            return false;
        }
        double next = position + Range.getStep(literal);
        Range bounds = switch (comparison.function()) {
            case LESS_THAN -> new Range(Double.NEGATIVE_INFINITY, position);
            case LESS_THAN_OR_EQUAL -> new Range(Double.NEGATIVE_INFINITY, next);
            case GREATER_THAN -> new Range(next, Double.POSITIVE_INFINITY);
            case GREATER_THAN_OR_EQUAL -> new Range(position, Double.POSITIVE_INFINITY);
            default -> null;
        };
        if (bounds != null) {
            boundsByColumn.merge(column, bounds, Range::intersect);
        }
        return bounds != null;
    }

    private double estimateSelectivity(Expression predicate) {
        if (!(predicate instanceof Call call)) {
            return 0.5;
        }
        List<Expression> arguments = call.arguments();
        return switch (call.function()) {
            case AND -> new FilterEstimate(arguments, columns).selectivity;
            case OR ->
                Math.min(
                        1,
                        arguments.stream()
                                .mapToDouble(branch -> new FilterEstimate(List.of(branch), columns).selectivity)
                                .sum());
            case NOT -> 1 - 0.9 * estimateSelectivity(arguments.getFirst());
            case EQUAL, IN, IS_NOT_DISTINCT_FROM ->
                Math.min(1, (arguments.size() - 1) * estimateEquality(arguments.getFirst()));
            case NOT_EQUAL, IS_NOT_NULL -> 0.9;
            case IS_NULL, LIKE -> 0.1;
            default -> DEFAULT_SELECTIVITY;
        };
    }

    /** The distinct count of a computed value is only an upper bound, so it can only raise the default. */
    private double estimateEquality(Expression value) {
        ColumnEstimate estimate = new ValueEstimates(columns).findEstimate(value);
        if (estimate == null) {
            return DEFAULT_EQUALITY_SELECTIVITY;
        }
        return estimate.isMeasured()
                ? 1 / estimate.domainSize()
                : Math.max(DEFAULT_EQUALITY_SELECTIVITY, 1 / estimate.domainSize());
    }
}
