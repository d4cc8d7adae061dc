package dev.zaffre.table.view;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ClusterVersions;
import dev.zaffre.plan.PlainView;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.ViewBinding;
import dev.zaffre.table.catalog.CatalogState;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.ClusterUpgrade;
import dev.zaffre.table.catalog.ColumnLists;
import dev.zaffre.table.catalog.Definitions;
import dev.zaffre.table.catalog.EntryKind;
import dev.zaffre.table.catalog.ViewMigration;
import dev.zaffre.table.metadata.Manifest;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ViewMigrationTest {
    private static final List<Column> COLUMNS = List.of(new Column("day", Type.BIGINT));

    private final MemoryCatalog catalog = new MemoryCatalog();

    ViewMigrationTest() throws IOException {}

    @Test
    void eachKindOfSourceIsBoundToItsCurrentColumns() throws IOException {
        Map<String, String> sourcesByView = Map.of("of_table", "t", "of_materialized", "v", "of_plain", "of_table");
        for (String name : List.of("of_table", "of_materialized", "of_plain")) {
            catalog.commitUpdate(createUnboundView(name, requireNonNull(sourcesByView.get(name))));
        }
        CatalogUpdate migration = new CatalogUpdate(getState());

        ViewMigration.bindColumns(catalog.getTables(), migration);
        catalog.commitUpdate(migration);

        sourcesByView.forEach((name, source) -> assertThat(
                        ColumnLists.resolveColumns(getState(), getView(name)).binding())
                .isEqualTo(new ViewBinding(Map.of("\"source\"", source), Map.of("\"source\"", COLUMNS), null, null)));
    }

    @Test
    void theMigrationConflictsWithANewView() throws IOException {
        CatalogUpdate migration = new CatalogUpdate(getState());
        ViewMigration.bindColumns(catalog.getTables(), migration);

        catalog.commitUpdate(createView("plain", "t"));

        assertThat(migration.conflictsWith(getState())).isTrue();
    }

    @Test
    void theViewsOfAWideTableShareOneListOfItsColumns() throws IOException {
        List<Column> columns = IntStream.range(0, 1_000)
                .mapToObj(index -> new Column("measurement_" + index, Type.BIGINT))
                .toList();
        List<TableSchema.TableColumn> tableColumns = columns.stream()
                .map(column -> new TableSchema.TableColumn(column.name(), column.type(), 0, 0, null, null))
                .toList();
        CatalogUpdate creation = new CatalogUpdate(getState());
        creation.createTable(
                "wide", Manifest.of(new TableSchema("wide", "first", tableColumns, 0, null), 1, List.of()));
        catalog.commitUpdate(creation);
        long initialBytes = catalog.getTables().getUsage().byteCount();
        for (int index = 0; index < 200; index++) {
            catalog.commitUpdate(createUnboundView("earlier_" + index, "wide"));
        }

        convertCatalog();
        for (int index = 0; index < 200; index++) {
            catalog.commitUpdate(createView("later_" + index, "wide", columns));
        }

        assertThat(catalog.getTables().getUsage().byteCount() - initialBytes)
                .isLessThan(400 * 2_100 + 200L * columns.size());
        for (String name : List.of("earlier_7", "later_7")) {
            assertThat(ColumnLists.resolveColumns(getState(), getView(name))
                            .binding()
                            .columnsByName())
                    .isEqualTo(Map.of("\"source\"", columns));
        }
    }

    @Test
    void aListEndsWithItsLastViewAndThatConflictsWithANewOne() throws IOException {
        convertCatalog();
        catalog.commitUpdate(createView("first", "t"));
        catalog.commitUpdate(createView("second", "t"));
        catalog.commitUpdate(dropView("first"));
        assertThat(getState().getEntries(EntryKind.COLUMN_LIST)).hasSize(1);
        CatalogUpdate creation = createView("third", "t");
        CatalogUpdate removal = dropView("second");

        assertThat(removal.conflictsWith(creation.applyTo(getState()))).isTrue();
        catalog.commitUpdate(removal);

        assertThat(getState().getEntries(EntryKind.COLUMN_LIST)).isEmpty();
        assertThat(creation.conflictsWith(getState())).isTrue();
    }

    @Test
    void aViewWhoseListHasNoCopyIsUnavailable() throws IOException {
        convertCatalog();
        catalog.commitUpdate(createView("plain", "t"));
        String listName =
                getView("plain").columnListsByName().values().iterator().next();

        CatalogState damaged = getState().applyValues(Map.of(EntryKind.COLUMN_LIST.createKey(listName), "@lost"));

        assertThat(ColumnLists.resolveColumns(damaged, getView("plain"))).isEqualTo(PlainView.UNAVAILABLE);
    }

    private void convertCatalog() throws IOException {
        CatalogUpdate update = new CatalogUpdate(getState());
        update.putEntry(EntryKind.CLUSTER, "version", new ClusterUpgrade.VersionEntry(ClusterVersions.SECOND));
        ViewMigration.bindColumns(catalog.getTables(), update);
        catalog.commitUpdate(update);
    }

    private CatalogUpdate dropView(String name) {
        CatalogUpdate update = new CatalogUpdate(getState());
        new Definitions(update).dropRelations(List.of(name), /* isCascade= */ false);
        return update;
    }

    private CatalogUpdate createView(String name, String sourceKey) {
        return createView(name, sourceKey, COLUMNS);
    }

    /** Creates a view as cluster version 10 stored it. */
    private CatalogUpdate createUnboundView(String name, String sourceKey) {
        return createView(name, sourceKey, new ViewBinding(Map.of("\"source\"", sourceKey)));
    }

    private CatalogUpdate createView(String name, String sourceKey, List<Column> sourceColumns) {
        return createView(
                name,
                sourceKey,
                new ViewBinding(Map.of("\"source\"", sourceKey), Map.of("\"source\"", sourceColumns), "UTC", null));
    }

    private CatalogUpdate createView(String name, String sourceKey, ViewBinding binding) {
        CatalogUpdate update = new CatalogUpdate(getState());
        PlainView view = new PlainView(
                "ann", "TABLE source", List.of(new PlainView.ViewColumn("day", "day", Type.BIGINT)), binding);
        new Definitions(update).createView(name, view, List.of(sourceKey), /* orReplace= */ false);
        return update;
    }

    private PlainView getView(String name) {
        return requireNonNull(getState().findEntry(EntryKind.VIEW, name));
    }

    private CatalogState getState() {
        return catalog.getTables().getState();
    }
}
