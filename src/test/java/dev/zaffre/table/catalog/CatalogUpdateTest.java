package dev.zaffre.table.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.consensus.CatalogCommand;
import dev.zaffre.table.metadata.Manifest;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatalogUpdateTest {
    private static final CatalogState BASE = CatalogState.EMPTY
            .withEntry(EntryKind.TABLE, "a", new TableEntry(1, List.of("a1")))
            .withEntry(EntryKind.TABLE, "b", new TableEntry(2, List.of("b1")))
            .withEntry(EntryKind.IMPORT, "a", new ImportEntry("source", true));

    private static final Manifest MANIFEST = Manifest.ofFailure("a", "no rows");

    private final CatalogUpdate update = new CatalogUpdate(BASE);

    @Test
    void oneUpdateChangesSeveralTablesAndOnlyAReplacementChangesTheId() throws IOException {
        update.putTable("a", MANIFEST);
        update.createTable("b", MANIFEST);

        CatalogState next = BASE.applyValues(update.getValuesByKey());

        assertThat(next.listChangedNames(EntryKind.TABLE, BASE)).containsExactlyInAnyOrder("a", "b");
        assertThat(next.findEntry(EntryKind.TABLE, "a").id()).isOne();
        assertThat(next.findEntry(EntryKind.TABLE, "b").id()).isNotEqualTo(2);
        assertThat(next.isChangedByCommand("A")).isTrue();
    }

    @Test
    void aMovedTableIsStillTheImportedOne() throws IOException {
        update.moveTable("a", MANIFEST);

        assertThat(BASE.applyValues(update.getValuesByKey()).isChangedByCommand("a"))
                .isFalse();
    }

    @Test
    void onlyTheEntriesThatAnUpdateUsesAndDrainsConflict() throws IOException {
        update.createTable("New", MANIFEST);
        update.requireUnchanged(EntryKind.TABLE, "a");

        assertThat(update.conflictsWith(BASE.withEntry(EntryKind.TABLE, "b", null)))
                .isFalse();
        assertThat(update.conflictsWith(BASE.withEntry(EntryKind.WORKER, "w", new WorkerEntry(false))))
                .isFalse();
        assertThat(update.conflictsWith(BASE.withEntry(EntryKind.WORKER, "w", new WorkerEntry(true))))
                .isTrue();
        assertThat(update.conflictsWith(BASE.withEntry(EntryKind.TABLE, "a", null)))
                .isTrue();
        assertThat(update.conflictsWith(BASE.withEntry(EntryKind.TABLE, "NEW", new TableEntry(3, List.of()))))
                .isTrue();
    }

    @Test
    void theLogRefusesTwoCreationsOfANameInDifferentLetterCases() throws IOException {
        CatalogUpdate other = new CatalogUpdate(BASE);
        update.createTable("Ünï", MANIFEST);
        other.createTable("üNÏ", MANIFEST);

        assertThat(((CatalogCommand.Commit) update.createCommand(1, 0, false)).expectedKeys())
                .containsAnyElementsOf(((CatalogCommand.Commit) other.createCommand(2, 0, false)).fencedKeys());
    }

    @Test
    void changedNamesAreAlsoFoundAcrossSeveralStates() {
        CatalogState next = BASE.withEntry(EntryKind.TABLE, "b", null)
                .withEntry(EntryKind.TABLE, "A", new TableEntry(3, List.of()));

        assertThat(next.listChangedNames(EntryKind.TABLE, BASE)).containsExactlyInAnyOrder("A", "b");
        assertThat(next.findNames(EntryKind.TABLE, "a")).containsExactly("A", "a");
        assertThat(next.findTableName("a")).contains("a");
    }

    @Test
    void aTableWithoutViewsKeepsItsStoredForm() {
        String stored = "{\"id\":1,\"blob_ids\":[\"a1\"]}";

        assertThat(StoredEntry.parseJson(EntryKind.TABLE, stored).value())
                .isEqualTo(new TableEntry(1, List.of("a1"), null, List.of()));
        assertThat(EntryKind.TABLE.encodeValue(new TableEntry(1, List.of("a1"))))
                .isEqualTo(stored);
    }
}
