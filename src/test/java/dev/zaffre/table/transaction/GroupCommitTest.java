package dev.zaffre.table.transaction;

import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.catalog.CatalogChange;
import dev.zaffre.table.catalog.EntryKind;
import dev.zaffre.table.catalog.SchemaEntry;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.catalog.TableSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each append creates a schema, which stands for its rows. One append holds the lock until the others wait for it. */
class GroupCommitTest {
    private final CountDownLatch lockRelease = new CountDownLatch(1);
    private final List<Integer> groupSizes = new CopyOnWriteArrayList<>();
    private StorageCluster cluster;
    private CoordinatorCatalog catalog;
    private RevisionCommitter committer;

    private record Writer(CatalogChange change, CompletableFuture<Boolean> isCommitted) {}

    @BeforeEach
    void startCluster(@TempDir Path root) throws IOException {
        cluster = new StorageCluster(root);
        cluster.startNodes(1);
        catalog = cluster.getWriter().getCatalog();
        committer = new RevisionCommitter(null);
        CatalogChange first = catalog.beginChange();
        first.addPrecondition(() -> Uninterruptibles.awaitUninterruptibly(lockRelease));
        var _ = startAppend("first", first);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void waitingAppendsShareOneCommit() {
        List<Writer> writers = IntStream.range(0, 10)
                .mapToObj(index -> startAppend("s" + index, catalog.beginChange()))
                .toList();

        lockRelease.countDown();

        assertThat(writers).allMatch(writer -> writer.isCommitted().join());
        assertThat(groupSizes).containsExactly(1, 10);
        assertThat(listSchemas()).hasSize(11);
    }

    @Test
    void aCancelledAppendIsInNoCommit() {
        Writer before = startAppend("before", catalog.beginChange());
        CatalogChange change = catalog.beginChange();
        change.addPrecondition(() -> {
            throw new ZaffreException(ErrorCode.CANCELLED, "cancelled");
        });
        Writer cancelled = startAppend("cancelled", change);
        Writer after = startAppend("after", catalog.beginChange());

        lockRelease.countDown();

        assertThat(before.isCommitted().join()).isFalse();
        assertThat(cancelled.isCommitted().join()).isFalse();
        assertThat(after.isCommitted().join()).isTrue();
        assertThat(listSchemas()).containsExactlyInAnyOrder("first", "after");
    }

    @Test
    void anAppendWhoseChangeHasEndedIsInNoCommit() {
        Writer running = startAppend("running", catalog.beginChange());
        Writer ended = startAppend("ended", catalog.beginChange());
        ended.change().endChange();

        lockRelease.countDown();

        assertThat(running.isCommitted().join()).isFalse();
        assertThat(ended.isCommitted().join()).isFalse();
        assertThat(listSchemas()).containsExactly("first");
    }

    @Test
    void aChangeThatEndsDuringItsGroupCommitIsNotAbortedBeforeIt() {
        CatalogChange oldest = catalog.beginChange();
        CatalogChange leading = catalog.beginChange();
        leading.addPrecondition(() -> {
            oldest.endChange();
            // With an abandoned change, this commits the aborts of all that have ended.
            catalog.beginChange().endChange();
            catalog.abortAbandonedChanges();
        });
        Writer leader = startAppend("leader", leading);
        Writer member = startAppend("member", oldest);

        lockRelease.countDown();

        assertThat(List.of(leader, member))
                .allMatch(writer -> writer.isCommitted().join());
        assertThat(listSchemas()).containsExactlyInAnyOrder("first", "leader", "member");
    }

    @Test
    void anUnknownOutcomeIsThatOfEveryMember() {
        CatalogChange leading = catalog.beginChange();
        leading.addPrecondition(() -> {
            throw CatalogChange.createInDoubtException(new ZaffreException(ErrorCode.BUSY, "no quorum"));
        });
        List<Writer> writers = List.of(startAppend("leader", leading), startAppend("member", catalog.beginChange()));

        lockRelease.countDown();

        assertThat(writers)
                .allSatisfy(
                        writer -> assertThatThrownBy(writer.isCommitted()::join).hasMessageContaining("no quorum"));
    }

    /** Returns once the append waits for the lock, or holds it. */
    private Writer startAppend(String schemaName, CatalogChange change) {
        Operation operation =
                (_, update) -> update.putEntry(EntryKind.SCHEMA, schemaName, new SchemaEntry("ann", null));
        CompletableFuture<Thread> thread = new CompletableFuture<>();
        CompletableFuture<Boolean> isCommitted = CompletableFuture.supplyAsync(
                () -> committer.tryCommitInGroup(change, "t", List.of(operation), (tables, operations) -> {
                    groupSizes.add(operations.size());
                    return applyOperations(tables, operations).createUpdate();
                }),
                task -> thread.complete(Thread.ofPlatform().daemon().start(task)));
        waitUntil(
                "the append waits", () -> !groupSizes.isEmpty() && thread.join().getState() == Thread.State.WAITING);
        return new Writer(change, isCommitted);
    }

    private CatalogDraft applyOperations(TableSet tables, List<Operation> operations) {
        CatalogDraft draft = new CatalogDraft(tables, catalog::fetchBlob);
        for (Operation operation : operations) {
            draft = draft.applyOperation(operation);
        }
        return draft;
    }

    private Set<String> listSchemas() {
        try (TableSnapshot snapshot = cluster.getWriter().pinTables()) {
            return snapshot.getTables().getState().getEntries(EntryKind.SCHEMA).keySet();
        }
    }
}
