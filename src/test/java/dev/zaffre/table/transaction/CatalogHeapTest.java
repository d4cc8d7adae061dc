package dev.zaffre.table.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.ClusterVersions;
import dev.zaffre.plan.PlainView;
import dev.zaffre.plan.ViewBinding;
import dev.zaffre.plan.access.Grant;
import dev.zaffre.plan.access.Privilege;
import dev.zaffre.plan.access.Securable;
import dev.zaffre.table.catalog.AccessEntries;
import dev.zaffre.table.catalog.CatalogState;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.ClusterUpgrade;
import dev.zaffre.table.catalog.EntryKind;
import dev.zaffre.table.catalog.SchemaEntry;
import dev.zaffre.table.catalog.TableSet;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatalogHeapTest {
    /** The odd prefix puts a surrogate pair across each boundary of chunks. */
    private static final String TEXT = "SELECT a /*" + "\ud83d\ude00".repeat(300_000) + "*/ FROM t";

    private static final PlainView VIEW = new PlainView(
            "ann", TEXT, List.of(new PlainView.ViewColumn("a", "a", Type.BIGINT)), new ViewBinding(Map.of("t", "t")));

    private static final CatalogState BASE = CatalogState.EMPTY
            .withEntry(EntryKind.CLUSTER, "version", new ClusterUpgrade.VersionEntry(ClusterVersions.SECOND))
            .withEntry(EntryKind.VIEW, "v", VIEW);

    @Test
    void aRenamedSourceCopiesNeitherTheTextNorTheColumnsOfAViewOnAnyCoordinator() {
        CatalogUpdate update = new CatalogUpdate(BASE);
        update.putEntry(EntryKind.VIEW, "v", VIEW.renameRelation("t", "u"));
        Map<String, Supplier<byte[]>> blobsById = update.collectBlobs();

        PlainView previous = BASE.findEntry(EntryKind.VIEW, "v");
        PlainView staged = update.findEntry(EntryKind.VIEW, "v");
        PlainView decoded = BASE.applyValues(
                        update.getValuesByKey(), id -> blobsById.get(id).get())
                .findEntry(EntryKind.VIEW, "v");

        assertThat(decoded.readsRelation("u")).isTrue();
        assertThat(decoded).isSameAs(staged);
        assertThat(decoded.text()).isSameAs(previous.text());
        assertThat(decoded.columns()).isSameAs(previous.columns());
    }

    @Test
    void aLongTextIsStoredAsOneStringAndKeptInSmallArrays() {
        PlainView decoded = BASE.findEntry(EntryKind.VIEW, "v");

        assertThat(EntryKind.VIEW.encodeValue(decoded))
                .startsWith("{\"owner\":\"ann\",\"query_text\":\"" + TEXT + "\",");
        assertThat(decoded.queryText()).isEqualTo(TEXT);
        assertThat(decoded.text().chunks()).allMatch(chunk -> chunk.length() < 64 << 10);
    }

    @Test
    void replacedGrantsAreNeitherRetainedNorChargedAgain() {
        CatalogDraft initial = new CatalogDraft(TableSet.EMPTY, _ -> new byte[0]);
        CatalogDraft draft = initial;
        long chargedBytes = 0;
        for (int roleCount = 1; roleCount <= 100; roleCount++) {
            CatalogDraft next = draft.applyOperation(createGrantOperation(roleCount));
            chargedBytes += next.estimateAddedBytes(draft);
            draft = next;
        }
        long expectedBytes = initial.applyOperation(createGrantOperation(100)).estimateAddedBytes(initial);
        BoundOperation detached = (BoundOperation) draft.detachOperation(
                new BoundOperation((_, _) -> {}, draft.getTables().getState()));

        assertThat(chargedBytes).isBetween(expectedBytes, 2 * expectedBytes);
        assertThat(detached.getPlanned().get().getEntries(EntryKind.GRANTS)).isEmpty();
    }

    @Test
    void aRevocationIsChargedForItsCopyOfCommittedGrants() {
        CatalogDraft initial = new CatalogDraft(TableSet.EMPTY, _ -> new byte[0]);
        CatalogDraft committed = new CatalogDraft(
                initial.applyOperation(createGrantOperation(100)).getTables(), _ -> new byte[0]);

        assertThat(committed.applyOperation(createGrantOperation(99)).estimateAddedBytes(committed))
                .isGreaterThan(99 * 100);
    }

    @Test
    void aStagedOperationRecomputesTheStateThatItWasPlannedIn() {
        SchemaEntry schema = new SchemaEntry("ann", null);
        CatalogDraft draft = new CatalogDraft(TableSet.EMPTY, _ -> new byte[0])
                .applyOperation((_, update) -> update.putEntry(EntryKind.SCHEMA, "first", schema))
                .applyOperation((_, update) -> update.putEntry(EntryKind.SCHEMA, "second", schema))
                .applyOperation((_, update) -> update.putEntry(EntryKind.SCHEMA, "first", null));
        CatalogState planned = draft.getTables().getState();

        BoundOperation detached = (BoundOperation) draft.detachOperation(new BoundOperation((_, _) -> {}, planned));

        assertThat(detached.getPlanned().get()).isNotSameAs(planned);
        assertThat(detached.getPlanned().get().getEntries(EntryKind.SCHEMA)).isEqualTo(Map.of("second", schema));
    }

    private static Operation createGrantOperation(int roleCount) {
        List<Grant> grants = IntStream.range(0, roleCount)
                .mapToObj(index -> new Grant("team_" + index, Privilege.SELECT, null))
                .toList();
        return (_, update) -> AccessEntries.putGrants(update, Securable.ofRelation("t"), grants);
    }
}
