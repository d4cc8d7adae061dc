package dev.zaffre.lookup;

import static dev.zaffre.lookup.LookupFixture.createKeys;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Type;
import dev.zaffre.lookup.change.ChangeFeed;
import dev.zaffre.lookup.change.FeedId;
import dev.zaffre.lookup.change.Submission;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.testing.Polling;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BarrierPushTest {
    private static final List<Long> KEYS = createKeys(0, 100);

    /** No barrier fails for its duration, and only the worker under test reads rows. */
    private static final Map<String, String> SETTINGS = Map.of("lookup.timeout", "10m", "lookup.owner_count", "0");

    private final FakeStore store = new FakeStore(2, 1000);
    private final LookupWorkers coordinator = new LookupWorkers(store, 1, SETTINGS);
    private final LookupWorkers workers = new LookupWorkers(store, 3, SETTINGS, List.of(coordinator.getAddress(0)));
    private final ChangeFeed feed =
            workers.getWorker(2).service.getRegistry().openFeed(new FeedId("profiles", Type.BIGINT));
    private final AtomicLong clock = new AtomicLong();
    private final CompletableFuture<Boolean> resumption = new CompletableFuture<>();

    @BeforeEach
    void fillCache() {
        store.pushesRows = true;
        workers.getWorker(2).runJoin(KEYS);
        awaitPush();
    }

    @AfterEach
    void closeNodes() {
        resumption.complete(true);
        workers.close();
        coordinator.close();
    }

    @Test
    void aWorkerThatHasThePushNeedsNoResponse() {
        deleteKey(7);
        Submission submission = awaitPush();
        pauseParents(2);

        assertThat(listAbsentKeys(submission)).containsExactly(7L);
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 0"})
    void aPushServesNoLaterQueryAndNoneOfAnotherCoordinator(long clockId, long delayMicros) {
        deleteKey(7);

        assertThat(listAbsentKeys(new Submission(clockId, clock.get() + delayMicros)))
                .containsExactly(7L);
    }

    @Test
    void aPushWithAGapEmptiesTheCache() {
        store.isPresent = key -> !key.equals(7L);
        store.changeLog.startEpoch();
        Submission submission = new Submission(1, clock.incrementAndGet());
        workers.prefetchBarrier(Type.BIGINT, submission, /* isPushed= */ true);

        assertThat(listAbsentKeys(submission)).containsExactly(7L);
    }

    @Test
    void aBarrierPassesEverySilentParent() {
        pauseParents(1);
        deleteKey(7);

        assertThat(listAbsentKeys(new Submission(1, clock.incrementAndGet()))).containsExactly(7L);
    }

    private void deleteKey(long deletedKey) {
        store.isPresent = key -> !key.equals(deletedKey);
        store.changeLog.appendKey(deletedKey);
    }

    /** Pauses the coordinator and the first {@code workerCount} workers. */
    private void pauseParents(int workerCount) {
        coordinator.pauseWorker(0, resumption);
        for (int index = 0; index < workerCount; index++) {
            workers.pauseWorker(index, resumption);
        }
    }

    /** Returns a new submission that a push has confirmed. A worker gets none until it follows the coordinator. */
    private Submission awaitPush() {
        Submission submission = new Submission(1, clock.incrementAndGet());
        Polling.waitUntil("a push has arrived", () -> {
            workers.prefetchBarrier(Type.BIGINT, submission, /* isPushed= */ true);
            // A request would not be answered at once.
            return feed.requestBarrier(System.nanoTime(), submission).isDone();
        });
        return submission;
    }

    private List<Object> listAbsentKeys(Submission submission) {
        PlanNode.LookupJoin join = LookupFixture.createJoin(JoinType.LEFT, Type.BIGINT, LookupFixture.NAME_COLUMN);
        return workers
                .getWorker(2)
                .runJoin(join, KEYS, 1024, LookupFixture.createWorkload(submission, 0), /* isBarrierPushed= */ true)
                .stream()
                .filter(row -> row.get(1) == null)
                .map(List::getFirst)
                .toList();
    }
}
