package dev.zaffre.sql.optimizer;

import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The estimated values of a column in the rows of one relation.
 *
 * @param distinctCount the values that remain after all filters and joins
 * @param domainSize the values from which those are drawn; only conditions on this column itself reduce it
 * @param isMeasured whether the counts derive from a table's statistics; otherwise they are upper bounds
 * @param range absent if the bounds are unknown, or if the values have no position on a number line
 * @param source absent unless the values are those of one scan
 * @param fractionsByFilter for each filtered scan that has selected the values, by its hash, the fraction of them that it keeps
 */
record ColumnEstimate(
        double distinctCount,
        double domainSize,
        boolean isMeasured,
        @Nullable Range range,
        @Nullable Source source,
        Map<Integer, Double> fractionsByFilter) {
    /** The estimates of the columns of a relation. */
    interface Provider {
        /** Returns nothing if the values of {@code column} are unknown, as are those of an aggregate function. */
        @Nullable
        ColumnEstimate findEstimate(ColumnReference column);
    }

    /**
     * The scan that a column comes from.
     *
     * @param scanId is equal for the columns of one scan
     * @param rowCount the rows that pass its filters
     * @param minSelectivity that of its most selective column
     */
    record Source(int scanId, double tableRowCount, double rowCount, double minSelectivity) {}

    /** The numbers from {@code start} up to but excluding {@code end}. Times are in days. */
    record Range(double start, double end) {
        static @Nullable Range findRange(TableColumn column) {
            Double minimum = toNumber(column.minimum());
            Double maximum = toNumber(column.maximum());
            return minimum == null || maximum == null ? null : new Range(minimum, maximum + getStep(column.maximum()));
        }

        /** Returns the fraction of this range that is in {@code other}. */
        double computeOverlap(Range other) {
            double width = Math.min(end, other.end) - Math.max(start, other.start);
            if (end > start) {
                return Math.clamp(width / (end - start), 0, 1);
            }
            return width >= 0 ? 1 : 0;
        }

        Range intersect(Range other) {
            double newStart = Math.max(start, other.start);
            return new Range(newStart, Math.max(newStart, Math.min(end, other.end)));
        }

        Range span(Range other) {
            return new Range(Math.min(start, other.start), Math.max(end, other.end));
        }

        /** Returns the distance from {@code literal} to the next value of its type, or 0 if that is negligible. */
        static double getStep(@Nullable Literal literal) {
            return literal != null && (literal.type().isInteger() || literal.getValue() instanceof LocalDate) ? 1 : 0;
        }

        /** Returns the position of {@code literal} on the number line; absent if it has none. */
        static @Nullable Double toNumber(@Nullable Literal literal) {
            return switch (literal == null ? null : literal.getValue()) {
                case Number number when Double.isFinite(number.doubleValue()) -> number.doubleValue();
                case LocalDate date -> (double) date.toEpochDay();
                case LocalDateTime time -> (double) time.toEpochSecond(ZoneOffset.UTC) / 86_400;
                case Instant time -> (double) time.getEpochSecond() / 86_400;
                case null, default -> null;
            };
        }
    }

    ColumnEstimate {
        domainSize = Math.max(1, domainSize);
        distinctCount = Math.clamp(distinctCount, 1, domainSize);
    }

    static ColumnEstimate ofComputed(double distinctCount) {
        return new ColumnEstimate(distinctCount, distinctCount, /* isMeasured= */ false, null, null, Map.of());
    }

    /** Returns the estimate for all rows of {@code table}. A column without a distinct count is taken as unique. */
    static ColumnEstimate ofStored(TableSchema table, TableColumn column) {
        double rowCount = (double) table.rowCount();
        double distinctCount = column.distinctCount() > 0 ? (double) column.distinctCount() : rowCount;
        return new ColumnEstimate(
                distinctCount,
                distinctCount,
                column.distinctCount() > 0 || column.name().equals(table.lookupKey()),
                Range.findRange(column),
                new Source(table.name().hashCode(), rowCount, rowCount, 1),
                Map.of());
    }

    /** Returns how many of {@code valueCount} equally frequent values of {@code rowCount} rows occur in a {@code fraction} of them. */
    static double countSampledValues(double valueCount, double rowCount, double fraction) {
        return fraction >= 1
                ? valueCount
                : valueCount * -Math.expm1(Math.max(1, rowCount / valueCount) * Math.log1p(-fraction));
    }

    /** Returns the estimate for a {@code fraction} of {@code rowCount} rows, chosen by other columns. */
    ColumnEstimate sampleRows(double rowCount, double fraction) {
        return limitDistinctCount(countSampledValues(distinctCount, rowCount, fraction));
    }

    ColumnEstimate limitDistinctCount(double maxCount) {
        return maxCount >= distinctCount
                ? this
                : new ColumnEstimate(maxCount, domainSize, isMeasured, range, source, fractionsByFilter);
    }

    /** Returns the estimate after a condition on this column has kept a {@code fraction} of its values, all in {@code bounds}. */
    ColumnEstimate restrictDomain(double fraction, @Nullable Range bounds) {
        return new ColumnEstimate(
                distinctCount * fraction,
                domainSize * fraction,
                isMeasured,
                range == null || bounds == null ? range : range.intersect(bounds),
                source,
                fractionsByFilter);
    }

    /** Returns the estimate for the rows of {@code scan}, whose filters have the hash {@code filterId}. */
    ColumnEstimate withSource(Source scan, int filterId) {
        return new ColumnEstimate(
                distinctCount,
                domainSize,
                isMeasured,
                range,
                scan,
                distinctCount < domainSize ? Map.of(filterId, distinctCount / domainSize) : Map.of());
    }

    /** Returns the fraction of the domain that is in the range of {@code other}. */
    double computeOverlap(ColumnEstimate other) {
        // Bounds are estimates too, so some value may match even if the ranges are disjoint.
        return range == null || other.range == null ? 1 : Math.max(1 / domainSize, range.computeOverlap(other.range));
    }

    /** Returns the estimate for the rows in which this column equals {@code other}. */
    ColumnEstimate intersect(ColumnEstimate other) {
        Map<Integer, Double> fractions = new HashMap<>(fractionsByFilter);
        fractions.putAll(other.fractionsByFilter);
        return new ColumnEstimate(
                Math.min(distinctCount, other.distinctCount),
                Math.min(domainSize * computeOverlap(other), other.domainSize * other.computeOverlap(this)),
                isMeasured || other.isMeasured,
                range == null || other.range == null ? range : range.intersect(other.range),
                source,
                fractions);
    }

    /** Returns the estimate for the rows of both columns. Stored columns are taken to share their values, and constants to differ. */
    ColumnEstimate unite(ColumnEstimate other) {
        boolean sharesValues = domainSize > 1
                && other.domainSize > 1
                && (range == null || other.range == null || range.computeOverlap(other.range) > 0);
        return new ColumnEstimate(
                distinctCount + other.distinctCount,
                sharesValues ? Math.max(domainSize, other.domainSize) : domainSize + other.domainSize,
                isMeasured && other.isMeasured,
                range == null || other.range == null ? null : range.span(other.range),
                null,
                fractionsByFilter.equals(other.fractionsByFilter) ? fractionsByFilter : Map.of());
    }
}
