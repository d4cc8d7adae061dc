package dev.zaffre.sql.physical;

import static dev.zaffre.sql.logical.Relations.concatenate;
import static dev.zaffre.sql.logical.Scalars.FALSE;
import static dev.zaffre.sql.logical.Scalars.TRUE;
import static dev.zaffre.sql.logical.Scalars.coalesce;
import static dev.zaffre.sql.logical.Scalars.createCase;
import static dev.zaffre.sql.logical.Scalars.createPredicate;

import dev.zaffre.columnar.Interval;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ImageSpec;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.JoinKey;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.optimizer.Estimator;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The image that a join probes.
 *
 * @param imageId {@link #NO_IMAGE} if the join is partitioned
 * @param rows the right side of the join, with its keys computed
 * @param layout the column at each position of the image
 * @param probeKeys for each key of the image, the value of the probe side that it must equal
 * @param filter selects the rows of a shared image that take part
 * @param residual the conditions that are not keys
 */
record BuildSide(
        int imageId,
        Relation rows,
        List<ColumnReference> layout,
        List<Expression> probeKeys,
        @Nullable Expression filter,
        List<Expression> residual) {
    static final int NO_IMAGE = -1;

    private static final double MAX_REDUCING_ROW_COUNT = 10;
    /** Building a larger image takes over ten seconds, and scanning its columns about one. */
    private static final long MIN_REDUCED_IMAGE_BYTES = 1L << 30;

    /** Adds the image for the right side of {@code join}, with the columns {@code outputs}, to the plan. */
    static BuildSide create(Fragmenter fragmenter, Join join, List<ColumnReference> outputs) {
        return createImage(
                fragmenter, join.withInputs(join.left(), reduceWideTable(fragmenter, join, outputs)), outputs, true);
    }

    /** Like {@link #create}, but adds no image to the plan. */
    static BuildSide createPartitioned(Fragmenter fragmenter, Join join, List<ColumnReference> outputs) {
        return createImage(fragmenter, join, outputs, false);
    }

    static boolean hasFewProbeRows(Fragmenter fragmenter, Join join) {
        return join.left() instanceof Scan probe
                && fragmenter.estimator.estimateRowCount(probe) <= MAX_REDUCING_ROW_COUNT;
    }

    /** Returns the right side of {@code join}, reduced to the keys of the left if a few rows would probe a huge shared image. */
    private static Relation reduceWideTable(Fragmenter fragmenter, Join join, List<ColumnReference> outputs) {
        Estimator estimator = fragmenter.estimator;
        List<JoinKey> keys = JoinKey.list(join);
        if (!(join.left() instanceof Scan probe && join.right() instanceof Scan table)
                || join.kind().preservesRight()
                || keys.isEmpty()
                || keys.getFirst().nullSafe()
                || table.filters().stream().anyMatch(Scalars::canFail)
                || !hasFewProbeRows(fragmenter, join)
                || table.table().rowCount()
                                * outputs.stream()
                                        .mapToLong(estimator::estimateSize)
                                        .sum()
                        < MIN_REDUCED_IMAGE_BYTES) {
            return join.right();
        }
        JoinKey key = keys.getFirst();
        ColumnReference probeKey = fragmenter.columns.create(key.left());
        return new Join(
                JoinKind.SEMI,
                table,
                new Extend(probe, Map.of(probeKey, key.left())),
                List.of(createPredicate(ScalarFunction.EQUAL, key.right(), probeKey)));
    }

    private static BuildSide createImage(
            Fragmenter fragmenter, Join join, List<ColumnReference> outputs, boolean isBroadcast) {
        BitSet rightIds = Relations.findOutputs(join.right());
        Map<Expression, Expression> probeKeysByBuildKey = new LinkedHashMap<>();
        List<Expression> residual = new ArrayList<>();
        for (Expression condition : join.conditions()) {
            JoinKey key = JoinKey.match(condition, rightIds);
            if (key == null || !addKey(key, probeKeysByBuildKey)) {
                residual.add(condition);
            }
        }
        Map<ColumnReference, Expression> assignments = new LinkedHashMap<>();
        // One order of the keys lets all queries share one image.
        Map<ColumnReference, Expression> keys = new TreeMap<>(Comparator.comparingInt(ColumnReference::index));
        probeKeysByBuildKey.forEach(
                (buildKey, probeKey) -> keys.put(fragmenter.columns.assign(buildKey, assignments), probeKey));
        BitSet payloadIds = Relations.intersect(Relations.findIds(concatenate(outputs, residual)), rightIds);
        if (keys.isEmpty() && payloadIds.isEmpty()) {
            // An image has at least one column.
            payloadIds.set(fragmenter.columns.assign(TRUE, assignments).index());
        }
        Scan table = isBroadcast
                        && join.right() instanceof Scan scan
                        && assignments.isEmpty()
                        && fragmenter.context.joinPolicy().chooseImage(join).isShared()
                        && (scan.filters().isEmpty() || join.kind() != JoinKind.NULL_AWARE_MARK)
                ? scan
                : null;
        List<Expression> filters = table == null ? List.of() : table.filters();
        payloadIds.or(Relations.findIds(filters));
        payloadIds.andNot(Relations.findIds(keys.keySet()));
        List<ColumnReference> layout = concatenate(keys.keySet(), fragmenter.columns.list(payloadIds));
        Relation rows = Relations.extend(join.right(), assignments);
        int imageId = isBroadcast ? addImage(fragmenter, join, rows, table, layout, keys.size()) : NO_IMAGE;
        return new BuildSide(
                imageId, rows, layout, List.copyOf(keys.values()), RowStream.toPositions(filters, layout), residual);
    }

    /** Adds the shared image of {@code table} if that is present, and otherwise a private one of {@code rows}. */
    private static int addImage(
            Fragmenter fragmenter,
            Join join,
            Relation rows,
            @Nullable Scan table,
            List<ColumnReference> layout,
            int keyCount) {
        List<Integer> keyPositions = IntStream.range(0, keyCount).boxed().toList();
        return fragmenter.builder.addImage(id -> table == null
                ? new ImageSpec.QueryImage(
                        id,
                        fragmenter.createNestedPlan(rows, layout),
                        keyPositions,
                        /* isSnapshot= */ false,
                        fragmenter.uniqueKeys.hasAtMostOneMatch(join))
                : new ImageSpec.TableImage(
                        id,
                        table.table().name(),
                        table.table().version(),
                        table.table().rowCount(),
                        layout.stream().map(table::describeColumn).toList(),
                        keyPositions));
    }

    /** Adds {@code key} and returns true, unless its build side is a key already. */
    private static boolean addKey(JoinKey key, Map<Expression, Expression> probeKeysByBuildKey) {
        Map<Expression, Expression> pairs = new LinkedHashMap<>();
        if (key.nullSafe()) {
            Literal placeholder = createPlaceholder(key.right().type());
            Expression probeKey = key.convertLeft();
            pairs.put(
                    createPredicate(ScalarFunction.IS_NULL, key.right()),
                    createPredicate(ScalarFunction.IS_NULL, key.left()));
            pairs.put(
                    coalesce(key.right(), placeholder),
                    createCase(
                            createPredicate(ScalarFunction.IS_NULL, key.left()),
                            createPlaceholder(probeKey.type()),
                            probeKey));
        } else {
            pairs.put(key.right(), key.convertLeft());
        }
        if (pairs.keySet().stream().anyMatch(probeKeysByBuildKey::containsKey)) {
            return false;
        }
        probeKeysByBuildKey.putAll(pairs);
        return true;
    }

    /** Returns the value that stands for NULL in a key. */
    private static Literal createPlaceholder(Type type) {
        return switch (type.kind()) {
            case BOOLEAN -> FALSE;
            case VARCHAR, VARBINARY -> new Literal(type, "");
            case DATE -> Literal.of(type, LocalDate.EPOCH);
            case TIMESTAMP -> Literal.of(type, LocalDate.EPOCH.atStartOfDay());
            case TIMESTAMPTZ -> Literal.of(type, Instant.EPOCH);
            case INTERVAL -> Literal.of(type, Interval.ZERO);
            default -> Literal.of(type, BigDecimal.ZERO);
        };
    }
}
