package dev.zaffre.table.metadata;

import com.google.common.base.Preconditions;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.coordinator.cluster.Membership;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.storage.file.ContentHash;
import dev.zaffre.storage.file.DataFile;
import dev.zaffre.storage.file.FileIndex;
import dev.zaffre.storage.file.MetadataCodec;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.storage.statistics.StatisticsUnion;
import dev.zaffre.table.CoordinatorStorage;
import dev.zaffre.table.catalog.CatalogChange;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.replica.CopySets;
import dev.zaffre.transport.Transport;
import dev.zaffre.worker.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The Java steps of {@code benchmarks/metadata.py}, which documents them. */
public final class MetadataFixture {
    private static final LocalDate LAST_DATE = LocalDate.of(2026, 12, 31);
    private static final int REPLICA_COUNT = 3;

    private final Path root;
    private final int workerCount;
    private final NodeAddress coordinator;
    private final CopySets ring;

    private MetadataFixture(Path root, int workerCount, int rpcPort) {
        this.root = root;
        this.workerCount = workerCount;
        coordinator = new NodeAddress("127.0.0.1", rpcPort);
        ring = CopySets.withoutRacks(IntStream.range(0, workerCount)
                .mapToObj(index -> "worker-" + index)
                .toList());
    }

    /** Takes {@code workers ROOT WORKERS RPC_PORT}, or {@code tables ROOT WORKERS RPC_PORT DAYS FILES_PER_DAY SMALL_TABLES}. */
    public static void main(String[] arguments) throws Exception {
        int[] numbers = Stream.of(arguments).skip(2).mapToInt(Integer::parseInt).toArray();
        MetadataFixture fixture = new MetadataFixture(Path.of(arguments[1]), numbers[0], numbers[1]);
        if (arguments[0].equals("workers")) {
            fixture.startWorkers();
            System.out.println("started");
            System.in.readAllBytes();
        } else {
            fixture.createTables(numbers[2], numbers[3], numbers[4]);
        }
        Runtime.getRuntime().halt(0);
    }

    /** Starts all but worker-0. They share the cores of one machine, so they verify and probe their files rarely. */
    private void startWorkers() {
        Map<String, String> settings = Map.of(
                "node.cpu_count",
                "1",
                "node.memory",
                "256MB",
                "storage.verification_timeout",
                "0",
                "storage.repair_rate",
                "64B",
                "storage.disk_timeout",
                "2m");
        IntStream.range(1, workerCount)
                .parallel()
                .forEach(index -> new Worker(createOptions("worker-" + index, 0, settings)));
    }

    /** Takes the place of the coordinator, whose only table is {@code template}, with one file on worker-0. */
    private void createTables(int dayCount, int filesPerDay, int smallTableCount) throws Exception {
        NodeOptions options = createOptions("coordinator-0", coordinator.port(), Map.of());
        try (Transport transport = new Transport(options, new Metrics());
                CoordinatorStorage storage = new CoordinatorStorage(options, transport, 1)) {
            var _ = new Membership(transport, options.configuration(), new Metrics(), _ -> false, _ -> false);
            transport.start();
            StorageDirectory source = new StorageDirectory(root.resolve("worker-0"));
            FileIndex template = source.readIndex(Iterables.getOnlyElement(source.listFileIds()));
            List<Column> columns = new ArrayList<>(template.listColumns());
            columns.addAll(List.of(new Column("sale_date", Type.DATE), new Column("store_id", Type.BIGINT)));
            double rate =
                    FileSample.computeRate((long) dayCount * filesPerDay * template.getSplitCount(), columns.size());
            List<ManifestPart> parts = IntStream.range(0, dayCount)
                    .parallel()
                    .mapToObj(day -> {
                        String format =
                                "sales/sale_date=" + LAST_DATE.minusDays(dayCount - 1 - day) + "/store_id=%d/0.parquet";
                        return writeFiles(template, format, filesPerDay, columns, rate);
                    })
                    .flatMap(entries -> ManifestPart.partitionEntries(entries, columns).stream())
                    .toList();
            List<Manifest> tables = new ArrayList<>(List.of(
                    createManifest("sales", columns, parts, (long) dayCount * filesPerDay * template.getSplitCount())));
            for (Manifest.Entry entry : writeFiles(template, "small_%d/0.parquet", smallTableCount, columns, 1)) {
                String name = entry.name().substring(0, entry.name().indexOf('/'));
                tables.add(createManifest(
                        name, columns, ManifestPart.partitionEntries(List.of(entry), columns), entry.countRows()));
            }
            commitTables(storage, tables);
        }
    }

    private static void commitTables(CoordinatorStorage storage, List<Manifest> tables) throws Exception {
        for (List<Manifest> batch : Lists.partition(tables, 500)) {
            try (CatalogChange change = storage.getCatalog().beginChange()) {
                CatalogUpdate update =
                        new CatalogUpdate(change.readLatestTables().getState());
                for (Manifest table : batch) {
                    update.createTable(table.schema().name(), table);
                }
                Preconditions.checkState(change.commitUpdate(update), "The commit has conflicted");
            }
        }
    }

    private static Manifest createManifest(String name, List<Column> columns, List<ManifestPart> parts, long rowCount) {
        List<TableColumn> tableColumns = columns.stream()
                .map(column -> MergedSchema.createColumn(
                        column,
                        StatisticsUnion.computeColumn(column, Lists.transform(parts, ManifestPart::statistics)),
                        rowCount,
                        Long.BYTES))
                .toList();
        return Manifest.of(
                        new TableSchema(name, ContentHash.compute(name), tableColumns, rowCount, null),
                        REPLICA_COUNT,
                        List.of())
                .withParts(parts);
    }

    /** Stores valid copies of {@code template} under distinct names. Equal content is hard-linked, and nothing is synced. */
    private List<Manifest.Entry> writeFiles(
            FileIndex template, String nameFormat, int fileCount, List<Column> columns, double rate) {
        Random random = new Random(nameFormat.hashCode());
        int firstWorkerIndex = random.nextInt(workerCount);
        List<Manifest.Entry> entries = new ArrayList<>();
        try {
            byte[] content = Files.readAllBytes(resolveFile(
                    "worker-0", StorageDirectory.getDataName(template.file().id())));
            Path sharedCopy = Files.write(Files.createTempFile(root, "copy", ""), content);
            for (String workerId : ring.getWorkerIds()) {
                Files.createDirectories(new StorageDirectory(root.resolve(workerId)).getRoot());
            }
            for (int number = 0; number < fileCount; number++) {
                DataFile file = DataFile.compute(nameFormat.formatted(number), MemorySegment.ofArray(content));
                FileIndex index = new FileIndex(file, null, template.segment(), template.statistics());
                List<String> workerIds = ring.selectWorkers(
                        "worker-" + (firstWorkerIndex + number) % workerCount,
                        random.nextInt(CopySets.NEIGHBOR_COUNT),
                        REPLICA_COUNT);
                String indexName = StorageDirectory.getIndexName(file.id());
                Path firstIndex =
                        Files.write(resolveFile(workerIds.getFirst(), indexName), MetadataCodec.encode(index));
                for (String workerId : workerIds) {
                    Files.createLink(resolveFile(workerId, StorageDirectory.getDataName(file.id())), sharedCopy);
                    if (!workerId.equals(workerIds.getFirst())) {
                        Files.createLink(resolveFile(workerId, indexName), firstIndex);
                    }
                }
                Manifest.Entry entry = FileSample.addSample(
                        ManifestEntries.createEntry(index, columns),
                        rate,
                        key -> ManifestEntries.sampleSplit(index, key, columns));
                entries.add(entry.withWorkerIds(workerIds).withStatistics(widenBounds(entry, random), entry.sample()));
            }
            Files.delete(sharedCopy);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return entries;
    }

    /** Equal bounds would compress far better than those of real files. */
    private static Map<String, ChunkStatistics> widenBounds(Manifest.Entry entry, Random random) {
        Map<String, ChunkStatistics> statistics = new HashMap<>(entry.statistics());
        for (String name : List.of("sale_id", "product_id", "customer_id", "unit_price", "amount")) {
            statistics.put(
                    name,
                    new ChunkStatistics(
                            Integer.toString(-random.nextInt(20_000_000)),
                            Integer.toString(random.nextInt(100, 20_000_000)),
                            false,
                            true));
        }
        LocalDateTime time = LAST_DATE.atStartOfDay();
        statistics.put(
                "sale_time",
                new ChunkStatistics(
                        time.minusSeconds(random.nextInt(86_400)).toString(),
                        time.plusSeconds(random.nextInt(86_400)).toString(),
                        false,
                        true));
        return statistics;
    }

    private Path resolveFile(String workerId, String name) {
        return root.resolve(workerId, "tables", name);
    }

    private NodeOptions createOptions(String nodeId, int rpcPort, Map<String, String> settings) {
        return new NodeOptions(
                nodeId,
                root.resolve(nodeId),
                coordinator.host(),
                coordinator.host(),
                rpcPort,
                0,
                null,
                List.of(coordinator),
                new Configuration(settings));
    }
}
