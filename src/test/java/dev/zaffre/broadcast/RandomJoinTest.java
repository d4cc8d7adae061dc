package dev.zaffre.broadcast;

import static dev.zaffre.testing.RandomRows.toComparable;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.broadcast.StoreCluster.Worker;
import dev.zaffre.columnar.Type;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ImageSpec;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.PlanNode.BroadcastJoin;
import dev.zaffre.plan.PlanNode.ImageRows;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.testing.OperatorHarness;
import dev.zaffre.testing.RandomRows;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares random joins of every type with nested loops, row order included. */
class RandomJoinTest {
    private static final int CASE_COUNT = 120;

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 64, 4096})
    void joinsEqualNestedLoops(int batchSize, @TempDir Path directory) {
        try (StoreCluster cluster = new StoreCluster(directory, 2, batchSize, StoreCluster.UNLIMITED, Map.of())) {
            for (int seed = 0; seed < CASE_COUNT; seed++) {
                new JoinCase(cluster, 1000L * batchSize + seed).verify();
            }
        }
    }

    /** Both sides have the key columns, then a small BIGINT that the conditions read, then a column of any type. */
    private static final class JoinCase {
        private final StoreCluster cluster;
        private final long seed;
        private final Random random;
        private final JoinType joinType;
        private final int keyCount;
        private final List<Type> types = new ArrayList<>();
        private final List<List<Object>> imageRows;
        private final List<List<Object>> probeRows;
        private final Long filterBound;
        private final boolean hasResidual;

        JoinCase(StoreCluster cluster, long seed) {
            this.cluster = cluster;
            this.seed = seed;
            random = new Random(seed * 0x9E3779B97F4A7C15L);
            // The match of LEFT_ANY is arbitrary.
            List<JoinType> joinTypes = Stream.of(JoinType.values())
                    .filter(type -> type != JoinType.LEFT_ANY && type != JoinType.RUNTIME_FILTER)
                    .toList();
            joinType = joinTypes.get(random.nextInt(joinTypes.size()));
            boolean isNullAware = joinType == JoinType.NULL_AWARE_MARK;
            keyCount = isNullAware || random.nextBoolean() ? 1 : random.nextInt(4);
            IntStream.range(0, keyCount).forEach(_ -> types.add(chooseType()));
            List<List<Object>> keys = RandomRows.generateRows(random, types, 1 + random.nextInt(150));
            types.add(Type.BIGINT);
            types.add(chooseType());
            int imageRowCount = random.nextInt(10) == 0 ? 0 : random.nextInt(keys.size() + 1);
            imageRows =
                    createRows(random.nextBoolean() ? keys.subList(0, imageRowCount) : sampleKeys(keys, imageRowCount));
            probeRows = createRows(sampleKeys(keys, random.nextInt(120)));
            filterBound = isNullAware || random.nextBoolean() ? null : random.nextLong(11);
            hasResidual = !isNullAware && random.nextBoolean();
        }

        void verify() {
            TestTable table = TestTable.create(cluster, types, imageRows);
            List<Integer> keys = TestTable.listIndexes(keyCount);
            ImageSpec spec = random.nextInt(4) == 0 ? table.createSpec(keys) : table.createSubquerySpec(keys);
            try (ImageLease lease = cluster.acquireLease(spec)) {
                ImageDescriptor descriptor = lease.getDescriptors().get(spec.id());
                Worker worker = cluster.workers.get(random.nextInt(2));
                List<List<Object>> rows = joinType == JoinType.MATCHED_ROWS
                        ? findUnmatchedRows(worker, descriptor)
                        : worker.runJoin(createJoin(), descriptor, probeRows);
                assertThat(toComparable(rows))
                        .as("seed %d: %s on %s", seed, joinType, types)
                        .isEqualTo(toComparable(computeExpectedRows()));
            }
        }

        private List<List<Object>> findUnmatchedRows(Worker worker, ImageDescriptor descriptor) {
            int middle = probeRows.size() / 2;
            List<List<Object>> words = new ArrayList<>();
            words.addAll(cluster.workers.get(0).runJoin(createJoin(), descriptor, probeRows.subList(0, middle)));
            words.addAll(cluster.workers
                    .get(1)
                    .runJoin(createJoin(), descriptor, probeRows.subList(middle, probeRows.size())));
            ImageRows node = new ImageRows(
                    createJoin(),
                    false,
                    TestTable.IMAGE_ID,
                    types,
                    createFilter(),
                    TestTable.listIndexes(types.size()));
            OperatorFactory factory = worker.store()
                    .createImageRowsFactory(node, descriptor, worker.harness().getFragment());
            try {
                return worker.harness()
                        .run(OperatorHarness.createSource(node.input().getOutputTypes(), words), factory);
            } finally {
                factory.close();
            }
        }

        private BroadcastJoin createJoin() {
            List<Integer> allColumns = TestTable.listIndexes(types.size());
            Expression residual = createLessThan(keyCount, new ColumnReference(types.size() + keyCount, Type.BIGINT));
            return new BroadcastJoin(
                    new PlanNode.Values(types, List.of()),
                    joinType,
                    TestTable.IMAGE_ID,
                    types,
                    TestTable.listIndexes(keyCount),
                    createFilter(),
                    hasResidual ? residual : null,
                    allColumns,
                    joinType == JoinType.INNER || joinType == JoinType.LEFT ? allColumns : List.of());
        }

        private Expression createFilter() {
            return filterBound == null ? null : createLessThan(keyCount, Literal.of(Type.BIGINT, filterBound));
        }

        private List<List<Object>> computeExpectedRows() {
            if (joinType == JoinType.MATCHED_ROWS) {
                return imageRows.stream()
                        .filter(imageRow ->
                                passesFilter(imageRow) && probeRows.stream().noneMatch(row -> matches(row, imageRow)))
                        .toList();
            }
            return probeRows.stream()
                    .flatMap(row -> listSuffixes(row).stream()
                            .map(suffix ->
                                    Stream.concat(row.stream(), suffix.stream()).toList()))
                    .toList();
        }

        /** Returns the columns after the probe columns of each output row of {@code probeRow}. */
        private List<List<Object>> listSuffixes(List<Object> probeRow) {
            List<List<Object>> matches =
                    imageRows.stream().filter(row -> matches(probeRow, row)).toList();
            return switch (joinType) {
                case INNER, MATCHED_ROWS -> matches;
                case LEFT_ANY, RUNTIME_FILTER ->
                    throw new IllegalStateException(joinType + " has no single expected result");
                case LEFT -> matches.isEmpty() ? List.of(Collections.nCopies(types.size(), null)) : matches;
                case SEMI, ANTI -> matches.isEmpty() == (joinType == JoinType.ANTI) ? List.of(List.of()) : List.of();
                case MARK -> List.of(List.of(!matches.isEmpty()));
                case NULL_AWARE_MARK -> {
                    boolean comparesNull =
                            imageRows.stream().anyMatch(row -> row.getFirst() == null || probeRow.getFirst() == null);
                    yield List.of(
                            Arrays.asList(matches.isEmpty() && comparesNull ? null : (Object) !matches.isEmpty()));
                }
            };
        }

        private boolean matches(List<Object> probeRow, List<Object> imageRow) {
            return IntStream.range(0, keyCount)
                            .allMatch(key -> probeRow.get(key) != null
                                    && Objects.deepEquals(probeRow.get(key), imageRow.get(key)))
                    && passesFilter(imageRow)
                    && (!hasResidual || isLessThan(probeRow.get(keyCount), imageRow.get(keyCount)));
        }

        private boolean passesFilter(List<Object> imageRow) {
            return filterBound == null || isLessThan(imageRow.get(keyCount), filterBound);
        }

        private Type chooseType() {
            return random.nextInt(3) == 0
                    ? Type.BIGINT
                    : RandomRows.ALL_TYPES.get(random.nextInt(RandomRows.ALL_TYPES.size()));
        }

        private List<List<Object>> sampleKeys(List<List<Object>> keys, int count) {
            return random.ints(count, 0, keys.size()).mapToObj(keys::get).toList();
        }

        private List<List<Object>> createRows(List<List<Object>> keys) {
            List<List<Object>> rows = RandomRows.generateRows(random, List.of(types.getLast()), keys.size());
            for (int row = 0; row < keys.size(); row++) {
                rows.get(row).addFirst(random.nextInt(10) == 0 ? null : (Object) random.nextLong(10));
                rows.get(row).addAll(0, keys.get(row));
            }
            return rows;
        }

        private static Expression createLessThan(int columnIndex, Expression bound) {
            return new Call(
                    ScalarFunction.LESS_THAN,
                    List.of(new ColumnReference(columnIndex, Type.BIGINT), bound),
                    Type.BOOLEAN);
        }

        private static boolean isLessThan(Object left, Object right) {
            return left != null && right != null && (Long) left < (Long) right;
        }
    }
}
