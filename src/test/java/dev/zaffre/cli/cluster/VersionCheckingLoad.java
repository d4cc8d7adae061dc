package dev.zaffre.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.client.ZaffreClient;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.QueryRows;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Joins the tables {@code fact} and {@code dimension} in a loop on each coordinator. Every row carries its table's
 * version, and a query must see all rows of one version of each, no older than the last confirmed one.
 */
final class VersionCheckingLoad implements AutoCloseable {
    static final int FACT_ROW_COUNT = 240_000;
    static final int FACT_FILE_COUNT = 12;
    static final String SQL = """
            SELECT min(f.version), min(d.version), max(f.version), max(d.version),
                (SELECT max(version) FROM fact), (SELECT max(version) FROM dimension), count(*), sum(f.id)
            FROM fact f JOIN dimension d ON f.id % 1000 = d.id
            """;

    /** The versions that a query saw, or the last confirmed ones. */
    record Versions(int fact, int dimension) {}

    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final List<Future<?>> loops = new ArrayList<>();
    private final AtomicInteger queryCount = new AtomicInteger();
    private volatile Versions confirmedVersions;
    private volatile boolean isClosed;

    VersionCheckingLoad(List<URI> coordinatorUrls, Versions confirmedVersions) {
        this.confirmedVersions = confirmedVersions;
        coordinatorUrls.forEach(url -> loops.add(executor.submit(() -> runQueries(url))));
        Polling.waitUntil(
                "queries run",
                () -> queryCount.get() >= loops.size() || loops.stream().anyMatch(Future::isDone));
    }

    static Path writeFact(Path directory, int version) {
        return writeTable(directory, version, FACT_ROW_COUNT, FACT_FILE_COUNT);
    }

    static Path writeDimension(Path directory, int version) {
        return writeTable(directory, version, 1000, 2);
    }

    /** Runs the query once, and asserts that its answer is that of one version of each table. */
    static Versions queryVersions(ZaffreClient client) throws IOException {
        String row = QueryRows.fetchAll(client, SQL).getFirst().replaceAll("[^\\d,]", "");
        String[] values = row.split(",", -1);
        Versions versions = new Versions(Integer.parseInt(values[0]), Integer.parseInt(values[1]));
        long idSum = (long) FACT_ROW_COUNT * (FACT_ROW_COUNT - 1) / 2;
        assertThat(row).isEqualTo((values[0] + "," + values[1] + ",").repeat(3) + FACT_ROW_COUNT + "," + idSum);
        return versions;
    }

    void confirmVersions(Versions versions) {
        confirmedVersions = versions;
    }

    /** Throws the first failure of any query. */
    @Override
    public void close() throws ExecutionException {
        isClosed = true;
        executor.close();
        for (Future<?> loop : loops) {
            if (loop.state() == Future.State.FAILED) {
                throw new ExecutionException(loop.exceptionNow());
            }
        }
    }

    private int runQueries(URI url) throws IOException, InterruptedException {
        try (ZaffreClient client = new ZaffreClient(List.of(url))) {
            while (!isClosed) {
                Versions minimum = confirmedVersions;
                Versions versions = queryVersions(client);
                assertThat(versions.fact()).isGreaterThanOrEqualTo(minimum.fact());
                assertThat(versions.dimension()).isGreaterThanOrEqualTo(minimum.dimension());
                queryCount.incrementAndGet();
                // It leaves the commands under test some CPU on a small machine.
                Thread.sleep(100);
            }
        }
        return queryCount.get();
    }

    private static Path writeTable(Path directory, int version, int rowCount, int fileCount) {
        int fileRowCount = rowCount / fileCount;
        for (int index = 0; index < fileCount; index++) {
            DuckDb.writeParquet(
                    directory.resolve("%02d.parquet".formatted(index)),
                    "SELECT range AS id, %d AS version, md5(range::VARCHAR) AS text FROM range(%d, %d)"
                            .formatted(version, index * fileRowCount, (index + 1) * fileRowCount));
        }
        return directory;
    }
}
