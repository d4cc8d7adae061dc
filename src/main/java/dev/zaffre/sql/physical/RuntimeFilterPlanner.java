package dev.zaffre.sql.physical;

import static dev.zaffre.sql.logical.Relations.concatenate;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.PlanNode.BuildRuntimeFilter;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.JoinKey;
import dev.zaffre.sql.logical.KeySource;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.OrderKey;
import dev.zaffre.sql.logical.Relation.RuntimeFilter;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relation.Snapshot;
import dev.zaffre.sql.logical.Relation.Sort;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.optimizer.FilterCosts;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Plans consecutive runtime filters as steps on the fragments of their input, and the subqueries that build them. */
record RuntimeFilterPlanner(Fragmenter fragmenter) {
    /** The limit of a plan that follows one whose images were too large. */
    private static final int MAX_FALLBACK_WORD_COUNT = 1 << 17;

    /** One task builds the filter of up to this multiple of {@code planner.partitioned_join_rows}. */
    private static final int MAX_GATHERED_KEY_FACTOR = 40;

    /** A partitioned filter has a size for this many estimated keys in each word, which leaves room for five times as many. */
    private static final int KEYS_PER_WORD = 3;

    /** The keys of one range of hashes meet in one task, and fill at most this many words. */
    private static final int RANGE_WORD_COUNT = 1 << 13;

    private static final double MIN_GROUPED_ROWS_PER_KEY = 3;

    /** Applies the most selective filter first, and those of shared images last, because a scan absorbs not every such join. */
    RowStream plan(RuntimeFilter last, List<ColumnReference> required) {
        List<RuntimeFilter> filters = new ArrayList<>();
        Relation input = last;
        for (; input instanceof RuntimeFilter filter; input = filter.input()) {
            filters.add(filter);
        }
        filters.sort(
                Comparator.comparing((RuntimeFilter filter) -> filter.source().getKind() == KeySource.Kind.SHARED_IMAGE)
                        .thenComparingDouble(RuntimeFilter::retainedFraction));
        RuntimeFilter outermost = filters.removeLast();
        for (RuntimeFilter filter : filters) {
            input = filter.withInput(input);
        }
        return outermost.source().getKind() == KeySource.Kind.SHARED_IMAGE
                ? fragmenter.plan(createSemiJoin(input, outermost), required)
                : planStep(input, outermost, required);
    }

    /** Plans the {@code required} columns of {@code join}, of which {@code leftOutputs} come from a snapshot of its left side. */
    RowStream planWithStoredProbeSide(Join join, List<ColumnReference> leftOutputs, List<ColumnReference> required) {
        List<OrderKey> order = Relations.findOrder(join.left());
        BitSet readIds = Relations.findIds(concatenate(
                concatenate(leftOutputs, join.conditions()),
                order.stream().map(OrderKey::column).toList()));
        List<ColumnReference> layout =
                fragmenter.columns.list(Relations.intersect(readIds, Relations.findOutputs(join.left())));
        Snapshot snapshot = new Snapshot(join.left(), layout);
        int imageId = fragmenter.builder.addProbeSide(snapshot, () -> fragmenter.createNestedPlan(join.left(), layout));
        Relation left = order.isEmpty() ? snapshot : new Sort(snapshot, order, 0, Relation.UNLIMITED);
        return fragmenter.builder.planWithStoredSide(
                join.left(),
                new BuildSide(imageId, snapshot, layout, List.of(), null, List.of()),
                () -> fragmenter.plan(join.withInputs(left, join.right()), required));
    }

    private Join createSemiJoin(Relation input, RuntimeFilter filter) {
        Map<ColumnReference, ColumnReference> copies = new LinkedHashMap<>();
        Scan dimension = Relations.copyScan((Scan) filter.source().getRows(), fragmenter.columns, copies);
        List<Expression> conditions = new ArrayList<>();
        for (Expression key : Scalars.substitute(filter.source().getKeys(), copies)) {
            conditions.add(new JoinKey(filter.keys().get(conditions.size()), key, false).createCondition(key));
        }
        return new Join(JoinKind.SEMI, input, dimension, conditions);
    }

    private RowStream planStep(Relation input, RuntimeFilter filter, List<ColumnReference> required) {
        KeySource source = filter.source();
        BuildSide build = fragmenter.builder.findStoredSide(source);
        if (source.getKind() != KeySource.Kind.SUBQUERY && build == null) {
            return fragmenter.plan(input, required);
        }
        int imageId = fragmenter.builder.addRuntimeFilter(
                List.of(source, build == null ? BuildSide.NO_IMAGE : build.imageId()), () -> planFilter(source, build));
        List<Type> imageTypes = concatenate(
                source.getKeys().stream().map(Expression::type).toList(), List.of(Type.BIGINT, Type.VARBINARY));
        List<ColumnReference> outputs = required.stream().distinct().toList();
        Map<ColumnReference, Expression> assignments = new LinkedHashMap<>();
        List<ColumnReference> keys = assignKeys(filter.keys(), assignments);
        RowStream rows = fragmenter
                .plan(Relations.extend(input, assignments), fragmenter.listColumns(concatenate(outputs, keys)))
                .moveToWorkers();
        return rows.append(
                node -> new PlanNode.BroadcastJoin(
                        node,
                        JoinType.RUNTIME_FILTER,
                        imageId,
                        imageTypes,
                        RowStream.findPositions(keys, rows.layout()),
                        null,
                        null,
                        RowStream.findPositions(outputs, rows.layout()),
                        List.of()),
                outputs);
    }

    private List<ColumnReference> assignKeys(List<Expression> keys, Map<ColumnReference, Expression> assignments) {
        return keys.stream()
                .map(key -> fragmenter.columns.assign(key, assignments))
                .toList();
    }

    private QueryPlan planFilter(KeySource source, @Nullable BuildSide build) {
        Fragmenter nested = fragmenter.createNested();
        Map<ColumnReference, Expression> assignments = new LinkedHashMap<>();
        List<ColumnReference> keys = assignKeys(source.getKeys(), assignments);
        double keyCount = new FilterCosts(fragmenter.context).estimateKeyCount(source.getRows(), source.getKeys());
        double rowCount = fragmenter.estimator.estimateRowCount(source.getRows())
                * FilterCosts.estimateRetainedFraction(source.getRows());
        Relation rows = Relations.extend(source.getRows(), assignments);
        if (rowCount >= MIN_GROUPED_ROWS_PER_KEY * keyCount) {
            rows = new Aggregate(rows, fragmenter.listColumns(keys), Map.of());
        }
        RowStream input = build == null
                ? nested.plan(rows, fragmenter.listColumns(keys)).select(keys).withOrdered(false)
                : RowStream.readImage(build.imageId(), build.layout(), rowCount, keys);
        int maxWordCount = Math.clamp(
                fragmenter.context.joinPolicy().limits().maxImageSize() / (2 * Long.BYTES),
                1,
                fragmenter.context.joinPolicy().limits().avoidsBroadcasts()
                        ? MAX_FALLBACK_WORD_COUNT
                        : FilterCosts.MAX_WORD_COUNT);
        boolean isPartitioned = !input.hasOneTask()
                && keyCount
                        > (double) MAX_GATHERED_KEY_FACTOR
                                * fragmenter.context.joinPolicy().limits().partitionedJoinRowCount();
        int rangeCount = Math.clamp(
                (long) Math.ceil(keyCount / KEYS_PER_WORD / RANGE_WORD_COUNT),
                1,
                Math.ceilDiv(maxWordCount, RANGE_WORD_COUNT));
        int wordCount = isPartitioned ? Math.min(maxWordCount, rangeCount * RANGE_WORD_COUNT) : maxWordCount;
        if (isPartitioned) {
            input = partitionKeys(nested, input, rangeCount, keyCount);
        } else if (!input.hasOneTask()) {
            input = nested.builder.gather(input, null, keyCount);
        }
        RowStream pages = input.append(
                node -> new BuildRuntimeFilter(node, wordCount, isPartitioned, source.isDroppable()),
                concatenate(
                        keys,
                        List.of(fragmenter.columns.create(Type.BIGINT), fragmenter.columns.create(Type.VARBINARY))));
        return nested.buildNestedPlan(pages, rangeCount);
    }

    /** The blocks of a Bloom filter are in the order of UNIFORM_HASH. Any other partitioning would only make the image larger. */
    private RowStream partitionKeys(Fragmenter nested, RowStream input, int rangeCount, double keyCount) {
        List<ColumnReference> keys = input.layout();
        Expression position = Scalars.call(
                ScalarFunction.MULTIPLY,
                Type.DOUBLE,
                Scalars.call(ScalarFunction.UNIFORM_HASH, Type.DOUBLE, keys),
                Literal.of(Type.DOUBLE, (double) rangeCount));
        ColumnReference range = fragmenter.columns.create(Type.BIGINT);
        RowStream ranged = input.project(
                List.of(),
                concatenate(keys, List.of(range)),
                Map.of(range, Scalars.cast(Scalars.call(ScalarFunction.FLOOR, Type.DOUBLE, position), Type.BIGINT)));
        return nested.builder.partition(ranged, List.of(range), keyCount).select(keys);
    }
}
