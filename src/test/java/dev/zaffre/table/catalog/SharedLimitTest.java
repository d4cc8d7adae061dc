package dev.zaffre.table.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.table.StorageCluster;
import dev.zaffre.testing.QueryRows;
import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SharedLimitTest {
    private static final int WRITER_COUNT = 16;

    @Test
    void simultaneousCommitsOfOneCoordinatorDoNotRefuseEachOther(@TempDir Path root)
            throws ExecutionException, InterruptedException {
        try (StorageCluster cluster = new StorageCluster(root)) {
            cluster.startNodes(2);
            CyclicBarrier barrier = new CyclicBarrier(WRITER_COUNT);
            Callable<Integer> countAttempts = () -> {
                AtomicInteger attemptCount = new AtomicInteger();
                try (CatalogChange change = cluster.getWriter().getCatalog().beginChange()) {
                    change.addPrecondition(attemptCount::incrementAndGet);
                    CatalogUpdate update =
                            new CatalogUpdate(change.readLatestTables().getState());
                    update.requireLimit("storage/ann", (_, _, _) -> {});
                    barrier.await();
                    assertThat(change.commitUpdate(update)).isTrue();
                }
                return attemptCount.get();
            };

            // A change of the voters may refuse an attempt too.
            assertThat(QueryRows.runConcurrently(Collections.nCopies(WRITER_COUNT, countAttempts)))
                    .allMatch(count -> count <= WRITER_COUNT / 4);
        }
    }
}
