package dev.zaffre.table.catalog;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CatalogLimitsTest {
    private static final CatalogState BASE = CatalogState.EMPTY
            .withEntry(EntryKind.SCHEMA, "first", new SchemaEntry("ann", null))
            .withEntry(EntryKind.ROLE, "analysts", new RoleEntry(false, List.of(), 1));

    @Test
    void aFullCatalogRefusesOnlyNewObjects() throws IOException {
        TableSet full = advanceTables(TableSet.EMPTY, BASE);
        CatalogLimits limits = new CatalogLimits(full.getUsage().byteCount(), 0, 0);

        assertThatThrownBy(() -> checkChange(
                        limits, full, BASE.withEntry(EntryKind.SCHEMA, "second", new SchemaEntry("ann", null))))
                .hasMessageContaining("would take more than the limit");
        assertThatCode(() -> checkChange(
                        limits, full, BASE.withEntry(EntryKind.ROLE, "analysts", new RoleEntry(false, List.of(), 10))))
                .doesNotThrowAnyException();
        assertThatCode(() ->
                        checkChange(new CatalogLimits(1, 0, 0), full, BASE.withEntry(EntryKind.SCHEMA, "first", null)))
                .doesNotThrowAnyException();
    }

    @Test
    void anEmptyClusterTakesACatalogThatHasUsedItsReserve() {
        CatalogLimits limits = new CatalogLimits(1_600, 0, 0);

        assertThatCode(() -> limits.requireCapacity(TableSet.EMPTY, new CatalogUsage(1_700, 2, 0, Map.of())))
                .doesNotThrowAnyException();
        assertThatThrownBy(() -> limits.requireCapacity(TableSet.EMPTY, new CatalogUsage(1_701, 2, 0, Map.of())))
                .hasMessageContaining("would take more than the limit");
    }

    @Test
    void temporaryObjectsOfAllUsersShareALimit() {
        CatalogUsage growth = new CatalogUsage(200, 2, 0, Map.of("ann", 100L, "bob", 100L));

        assertThatThrownBy(() -> new CatalogLimits(1_000, 150, 100).requireCapacity(TableSet.EMPTY, growth))
                .hasMessageContaining("of all users");
    }

    @Test
    void anEntryThatNoNodeCouldStoreIsRefused() {
        CatalogUpdate update = new CatalogUpdate(BASE);

        assertThatThrownBy(() -> update.putEntry(EntryKind.SCHEMA, "\ud800", new SchemaEntry("ann", null)))
                .hasMessageContaining("surrogate");
        assertThatThrownBy(() -> update.putEntry(EntryKind.SCHEMA, "s", new SchemaEntry("a".repeat(17 << 20), null)))
                .hasMessageContaining("exceeds the limit");
    }

    private static void checkChange(CatalogLimits limits, TableSet tables, CatalogState next) throws IOException {
        limits.requireCapacity(tables, advanceTables(tables, next).getGrowth());
    }

    private static TableSet advanceTables(TableSet tables, CatalogState next) throws IOException {
        return tables.advanceTo(next, _ -> new byte[0], false);
    }
}
