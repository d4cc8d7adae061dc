package dev.zaffre.broadcast;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchBuilder;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.execution.SourceOperator;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.ImageSpec.QueryImage;
import dev.zaffre.plan.ImageSpec.TableImage;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.PlanNode.BroadcastJoin;
import dev.zaffre.plan.PlanNode.Scan;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** One version of a build side. Its columns are named {@code c0}, {@code c1} and so on. */
record TestTable(String version, List<Type> types, List<List<Object>> rows) {
    static final String NAME = "dimension";
    static final int IMAGE_ID = 7;

    private static final int SPLIT_COUNT = 5;
    private static final AtomicLong LAST_ID = new AtomicLong();

    static TestTable create(StoreCluster cluster, List<Type> types, List<List<Object>> rows) {
        TestTable table = new TestTable("version-" + LAST_ID.incrementAndGet(), types, rows);
        cluster.addTable(table.version, scan -> table.createScanFactory(scan, new Random(cluster.scans.size())));
        return table;
    }

    /** Creates a table of a unique sparse key, a label of 40 values and a unique name. */
    static TestTable createProducts(StoreCluster cluster, int rowCount) {
        Random random = new Random(rowCount);
        List<List<Object>> rows = IntStream.range(0, rowCount)
                .mapToObj(row -> List.<Object>of(random.nextLong(), "category_" + random.nextInt(40), "name " + row))
                .toList();
        return create(cluster, List.of(Type.BIGINT, Type.VARCHAR, Type.VARCHAR), rows);
    }

    static List<Integer> listIndexes(int count) {
        return IntStream.range(0, count).boxed().toList();
    }

    TableSchema createSchema() {
        List<TableSchema.TableColumn> columns = createSpec(List.of()).columns().stream()
                .map(column -> new TableSchema.TableColumn(column.name(), column.type(), 0, 8, null, null))
                .toList();
        return new TableSchema(NAME, version, columns, rows.size(), null);
    }

    /** Returns the image of every column. */
    TableImage createSpec(List<Integer> keys) {
        return createSpec(listIndexes(types.size()), keys);
    }

    TableImage createSpec(List<Integer> columnIndexes, List<Integer> keys) {
        List<Column> columns = columnIndexes.stream()
                .map(index -> new Column("c" + index, types.get(index)))
                .toList();
        return new TableImage(IMAGE_ID, NAME, version, rows.size(), columns, keys);
    }

    QueryImage createSubquerySpec(List<Integer> keys) {
        List<List<Literal>> literals = rows.stream()
                .map(row -> IntStream.range(0, types.size())
                        .mapToObj(index -> Literal.of(types.get(index), row.get(index)))
                        .toList())
                .toList();
        Fragment root = new Fragment(
                0,
                new PlanNode.Values(types, literals),
                Fragment.Placement.ROOT,
                new Output.Gather(null),
                rows.size(),
                null);
        return new QueryImage(
                IMAGE_ID, new QueryPlan(createSpec(keys).columns(), List.of(), List.of(root), false, 1, 1), keys);
    }

    /** Returns a join of a probe side that has only a key with the first column. It emits the image's columns alone. */
    BroadcastJoin createJoin(JoinType joinType, Expression buildFilter) {
        PlanNode input = new PlanNode.Values(List.of(types.getFirst()), List.of());
        boolean emitsImage = joinType == JoinType.INNER || joinType == JoinType.LEFT;
        return new BroadcastJoin(
                input,
                joinType,
                IMAGE_ID,
                types,
                List.of(0),
                buildFilter,
                null,
                emitsImage ? List.of() : List.of(0),
                emitsImage ? listIndexes(types.size()) : List.of());
    }

    /** Checks that probing with each key of a table without duplicates returns the table. */
    void verifyJoin(StoreCluster.Worker worker, ImageDescriptor descriptor) {
        assertThat(worker.runJoin(createJoin(JoinType.INNER, null), descriptor, listKeys()))
                .isEqualTo(rows);
    }

    /** Acquires the image and checks the join, once more if it fails with WORKER_LOST, as a coordinator would. */
    void verifyJoinWithOneRetry(StoreCluster.Worker worker, StoreCluster cluster, TableImage spec) {
        try {
            verifyJoin(worker, cluster.acquireDescriptor(spec));
        } catch (ZaffreException e) {
            assertThat(e.getCode()).isEqualTo(ErrorCode.WORKER_LOST);
            verifyJoin(worker, cluster.acquireDescriptor(spec));
        }
    }

    /** Returns the first column of each row. */
    List<List<Object>> listKeys() {
        return rows.stream().map(row -> row.subList(0, 1)).toList();
    }

    /** Returns a source that interleaves its splits, differently on each scan. */
    private OperatorFactory createScanFactory(Scan scan, Random random) {
        List<Integer> columnIndexes = scan.columns().stream()
                .map(column -> Integer.valueOf(column.name().substring(1)))
                .toList();
        int[] nextRows = IntStream.range(0, SPLIT_COUNT).map(this::getFirstRow).toArray();
        List<Integer> openSplits = new ArrayList<>(listIndexes(SPLIT_COUNT));
        return context -> new SourceOperator() {
            private final BatchBuilder builder = new BatchBuilder(scan.getOutputTypes(), context.getMemory());

            @Override
            public Batch getOutput() {
                int split = openSplits.get(random.nextInt(openSplits.size()));
                int maxRowCount = 1 + random.nextInt(context.getBatchSize());
                builder.reset();
                while (builder.getRowCount() < maxRowCount && nextRows[split] < getFirstRow(split + 1)) {
                    builder.appendJavaRow(columnIndexes.stream()
                            .map(rows.get(nextRows[split]++)::get)
                            .toList());
                }
                if (builder.getRowCount() == 0) {
                    openSplits.remove(Integer.valueOf(split));
                    return null;
                }
                return builder.build(split);
            }

            @Override
            public boolean isFinished() {
                return openSplits.isEmpty();
            }
        };
    }

    private int getFirstRow(int split) {
        return rows.size() * split / SPLIT_COUNT;
    }
}
