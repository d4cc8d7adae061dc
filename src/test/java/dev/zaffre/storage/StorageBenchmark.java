package dev.zaffre.storage;

import static dev.zaffre.table.StorageCluster.WRITER;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.table.CoordinatorStorage;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.WorkerStorage;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.Source;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.table.metadata.Split;
import dev.zaffre.testing.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Measures table metadata with many workers in one process. Each shard has the files, splits and columns of 20M sales
 * rows, but few bytes. The arguments are an empty scratch directory and the worker count.
 */
public final class StorageBenchmark {
    private static final int FILES_PER_SHARD = 37;
    /** Enough distinct shards that compression finds no equal statistics within its window. */
    private static final int TEMPLATE_COUNT = 8;

    private static final LocalDate FIRST_DATE = LocalDate.of(2025, 1, 1);
    private static final Expression LAST_WEEK = new Call(
            ScalarFunction.GREATER_THAN_OR_EQUAL,
            List.of(
                    new ColumnReference(0, Type.DATE),
                    Literal.of(Type.DATE, FIRST_DATE.plusDays(20 * FILES_PER_SHARD - 7))),
            Type.BOOLEAN);

    private final StorageCluster cluster;
    private final List<String> workerIds;

    private StorageBenchmark(Path root, int workerCount) {
        cluster = new StorageCluster(root);
        workerIds = StorageCluster.listWorkerIds(workerCount);
    }

    public static void main(String[] arguments) throws Exception {
        StorageBenchmark benchmark = new StorageBenchmark(Path.of(arguments[0]), Integer.parseInt(arguments[1]));
        benchmark.writeShards();
        benchmark.measureImport();
        benchmark.measureQueries();
        benchmark.measureRecovery();
        System.exit(0);
    }

    private void writeShards() throws IOException {
        for (int file = 0; file < FILES_PER_SHARD; file++) {
            for (int template = 0; template < TEMPLATE_COUNT; template++) {
                DuckDb.writeParquet(
                        getTemplatePath(template, file),
                        """
                        SELECT DATE '%s' + (20 * %d + range // 1024)::INTEGER AS day, seed // 2000 + odd AS id,
                            seed %% 900000000 + odd AS customer, seed %% 11999999 + odd AS product, 999 * odd AS store,
                            (seed %% 99991 / 100 + odd)::DECIMAL(12,2) AS amount, 1 + 9 * odd AS quantity,
                            (odd / 2)::DECIMAL(4,2) AS discount, 'channel_' || odd AS channel,
                            make_timestamp(seed * 100 + odd) AS sold_at
                        FROM (SELECT range, range %% 2 AS odd, (hash(%d, range // 2048) %% 17000000000000)::BIGINT AS seed
                            FROM range(20480))
                        """.formatted(FIRST_DATE, file, file * TEMPLATE_COUNT + template),
                        "ROW_GROUP_SIZE 2048");
            }
            for (int worker = 0; worker < workerIds.size(); worker++) {
                Path shard = Files.createDirectories(
                        cluster.getNodeDirectory(workerIds.get(worker)).resolve("shard"));
                Files.createLink(
                        shard.resolve("2025-01-%02d-%05d-000.parquet".formatted(file, worker)),
                        getTemplatePath(worker % TEMPLATE_COUNT, file));
            }
        }
    }

    private void measureImport() {
        cluster.startNodes(workerIds.size());
        printDuration(
                "import",
                () -> cluster.changeTable(WRITER, new TableChange(Action.ADD, "t", new Source("shard", true, 2))));
        String workerId = workerIds.getLast();
        System.out.printf(
                "bytes: manifest %,d; a worker's stripe %,d, catalog %,d and file indexes %,d%n",
                sumSizes(WRITER, ".manifest"),
                sumSizes(workerId, ".manifest"),
                sumSizes(workerId, "catalog"),
                sumSizes(workerId, ".index"));
    }

    private void measureQueries() {
        CoordinatorStorage coordinator = cluster.getWriter();
        try (TableSnapshot snapshot = coordinator.pinTables()) {
            PlanNode.Scan scan = StorageCluster.createScan(snapshot, "t", LAST_WEEK);
            List<Split> splits = snapshot.listAllSplits(scan);
            String workerId = workerIds.getLast();
            WorkerStorage worker = cluster.getWorker(workerId).storage();
            List<Split> local = splits.stream()
                    .filter(split ->
                            coordinator.getHolders(split.fileId()).getFirst().equals(workerId))
                    .toList();
            System.out.printf(
                    "splits: %,d; rows of the last week: %,d%n", splits.size(), 4 * 2_048L * workerIds.size());
            printCost("pin and estimate rows", () -> {
                try (TableSnapshot tables = coordinator.pinTables()) {
                    return tables.countCandidateRows(scan);
                }
            });
            printCost("prune on a worker", () -> worker.pruneSplits(local, scan).size());
            printCost("prune all splits", () -> snapshot.listSplits(scan).size());
        }
    }

    private void measureRecovery() {
        long heapBytes = measureHeap();
        printDuration("start of a coordinator without a disk", () -> {
            CoordinatorStorage reader = cluster.addCoordinator("coordinator-1");
            reader.pinTables().close();
        });
        System.out.printf("heap of that coordinator and its connections: %,d bytes%n", measureHeap() - heapBytes);
        printDuration("drop", () -> cluster.changeTable(WRITER, new TableChange(Action.DROP, "t", null)));
    }

    private Path getTemplatePath(int template, int file) {
        return cluster.getDataDirectory().resolve(template + "-" + file + ".parquet");
    }

    private long sumSizes(String nodeId, String suffix) {
        return cluster.listFiles(nodeId, suffix).stream()
                .mapToLong(path -> path.toFile().length())
                .sum();
    }

    private static long measureHeap() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }

    private static void printDuration(String name, Runnable action) {
        long startNanos = System.nanoTime();
        action.run();
        System.out.printf("%s: %,d ms%n", name, (System.nanoTime() - startNanos) / 1_000_000);
    }

    private static void printCost(String name, LongSupplier operation) {
        printDuration(name + ", first call", operation::getAsLong);
        long result = 0;
        long minimumNanos = Long.MAX_VALUE;
        for (int round = 0; round < 20; round++) {
            long startNanos = System.nanoTime();
            for (int call = 0; call < 500; call++) {
                result = operation.getAsLong();
            }
            minimumNanos = Math.min(minimumNanos, (System.nanoTime() - startNanos) / 500);
        }
        System.out.printf("%s: %,d ns, result %,d%n", name, minimumNanos, result);
    }
}
