package dev.zaffre.table.metadata;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.catalog.TableEntry;
import dev.zaffre.table.catalog.TableVersion;
import dev.zaffre.table.load.SourceTable;
import dev.zaffre.table.load.TableAdministration;
import dev.zaffre.table.load.TableAdministration.Append;
import dev.zaffre.table.load.TableAdministration.Source;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.table.metadata.ManifestCodec.EncodedManifest;
import dev.zaffre.table.replica.CopySets;
import dev.zaffre.table.write.LocalSegments;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Times appends on three workers in one process, and then a coordinator's work on the manifest for tables with copies of the
 * same file. The arguments are an empty scratch directory, a Parquet file, and the file counts of those tables.
 */
public final class AppendBenchmark {
    private static final int APPEND_COUNT = 50;

    private AppendBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        Path root = Path.of(arguments[0]);
        measureRequests(root, new Source(arguments[1], false, 0));
        Manifest file = new LocalSegments(root).convertTable("t", SourceTable.open("t", Path.of(arguments[1])));
        for (String fileCount : List.of(arguments).subList(2, arguments.length)) {
            measureManifests(file, Integer.parseInt(fileCount));
        }
    }

    private static void measureRequests(Path root, Source source) {
        try (StorageCluster cluster = new StorageCluster(root)) {
            cluster.startNodes(3);
            cluster.changeTable(StorageCluster.WRITER, new TableChange(TableAdministration.Action.ADD, "t", source));
            long[] nanos = new long[APPEND_COUNT];
            for (int index = 0; index < APPEND_COUNT; index++) {
                long startNanos = System.nanoTime();
                cluster.call(
                        StorageCluster.WRITER,
                        TableAdministration.APPEND_ROWS,
                        new Append("t", source, null, "request-" + index));
                nanos[index] = System.nanoTime() - startNanos;
            }
            printTimes("request to confirmation", nanos);
        }
    }

    private static void measureManifests(Manifest file, int fileCount) throws IOException {
        EncodedManifest encoded = ManifestCodec.encode(copyFile(file, fileCount));
        TableVersion table = TableVersion.read(new TableEntry(1, encoded.blobIds()), encoded.newBlobs()::get, null);
        System.gc();
        long heapSize =
                Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
        System.out.printf(
                "%,d files: %,d stored bytes, %,d MB of heap%n", fileCount, countBytes(encoded), heapSize >> 20);
        long[] nanos = new long[APPEND_COUNT];
        for (int index = 0; index < APPEND_COUNT; index++) {
            Manifest appended = copyFile(file, 1);
            long startNanos = System.nanoTime();
            ManifestRevision revision = new ManifestRevision(table.getIndex());
            revision.appendFiles(appended);
            encoded = ManifestCodec.encode(revision.createManifest());
            table = TableVersion.read(new TableEntry(1, encoded.blobIds()), encoded.newBlobs()::get, table);
            nanos[index] = System.nanoTime() - startNanos;
        }
        printTimes(
                "  an append stores %,d bytes; revise, encode, decode and index".formatted(countBytes(encoded)), nanos);
    }

    private static Manifest copyFile(Manifest file, int count) {
        Manifest.Entry entry = file.entries().getFirst();
        List<Manifest.Entry> entries = ThreadLocalRandom.current()
                .longs(count)
                .mapToObj(id -> new Manifest.Entry(
                        id,
                        "t/" + id + ".parquet",
                        entry.size(),
                        List.of(),
                        Collections.nCopies(13, 131_072),
                        drawStatistics(file.schema(), entry)))
                .toList();
        CopySets ring = CopySets.withoutRacks(StorageCluster.listWorkerIds(300));
        return file.withReplicaCount(3)
                .withEntries(IntStream.range(0, entries.size())
                        .mapToObj(index -> entries.get(index)
                                .withWorkerIds(ring.selectWorkers("worker-" + index % 300, index / 300, 3)))
                        .toList());
    }

    /** The bounds of BIGINT and DECIMAL columns differ from file to file. */
    private static Map<String, ChunkStatistics> drawStatistics(TableSchema schema, Manifest.Entry entry) {
        Map<String, ChunkStatistics> statistics = new HashMap<>(entry.statistics());
        for (Column column : Manifest.listStoredColumns(schema.columns())) {
            if (column.type().equals(Type.BIGINT) || column.type().kind() == Type.Kind.DECIMAL) {
                int minimum = ThreadLocalRandom.current().nextInt(1_000_000);
                statistics.put(
                        column.name(),
                        new ChunkStatistics(Integer.toString(minimum), Integer.toString(7 * minimum), false, true));
            }
        }
        return statistics;
    }

    private static long countBytes(EncodedManifest encoded) {
        return encoded.newBlobs().values().stream()
                .mapToLong(blob -> blob.length)
                .sum();
    }

    private static void printTimes(String label, long[] nanos) {
        Arrays.sort(nanos);
        System.out.printf(
                "%s: median %.1f ms, maximum %.1f ms%n",
                label, nanos[nanos.length / 2] / 1e6, nanos[nanos.length - 1] / 1e6);
    }
}
