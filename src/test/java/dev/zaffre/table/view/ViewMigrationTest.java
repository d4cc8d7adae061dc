package dev.zaffre.table.view;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.Json;
import dev.zaffre.plan.PlainView;
import dev.zaffre.plan.ViewBinding;
import dev.zaffre.table.migration.ViewMigration;
import dev.zaffre.table.transaction.CatalogState;
import dev.zaffre.table.transaction.CatalogUpdate;
import dev.zaffre.table.transaction.Definitions;
import dev.zaffre.table.transaction.EntryKind;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The catalog has cluster version 10. */
final class ViewMigrationTest {
    private static final List<Column> COLUMNS = List.of(new Column("day", Type.BIGINT));

    private final MemoryCatalog catalog = new MemoryCatalog();

    ViewMigrationTest() throws IOException {}

    @Test
    void version10StoresOnlyTheKeysOfABinding() throws IOException {
        catalog.commitUpdate(createView("plain", "t"));

        assertThat(Json.formatText(getView("plain"))).isEqualTo("""
                {"owner":"ann","query_text":"TABLE source","columns":[{"name":"day","source_name":"day","type":%s}],\
                "keys_by_name":{"\\"source\\"":"t"}}""".formatted(Json.formatText(Type.BIGINT)));
    }

    @Test
    void eachKindOfSourceIsBoundToItsCurrentColumns() throws IOException {
        Map<String, String> sourcesByView = Map.of("of_table", "t", "of_materialized", "v", "of_plain", "of_table");
        for (String name : List.of("of_table", "of_materialized", "of_plain")) {
            catalog.commitUpdate(createView(name, requireNonNull(sourcesByView.get(name))));
        }
        CatalogUpdate migration = new CatalogUpdate(getState());

        ViewMigration.bindColumns(catalog.getTables(), migration);
        catalog.commitUpdate(migration);

        sourcesByView.forEach((name, source) -> assertThat(getView(name).binding())
                .isEqualTo(new ViewBinding(Map.of("\"source\"", source), Map.of("\"source\"", COLUMNS), null)));
    }

    @Test
    void theMigrationConflictsWithANewView() throws IOException {
        CatalogUpdate migration = new CatalogUpdate(getState());
        ViewMigration.bindColumns(catalog.getTables(), migration);

        catalog.commitUpdate(createView("plain", "t"));

        assertThat(migration.conflictsWith(getState())).isTrue();
    }

    private CatalogUpdate createView(String name, String sourceKey) {
        CatalogUpdate update = new CatalogUpdate(getState());
        ViewBinding binding = new ViewBinding(Map.of("\"source\"", sourceKey), Map.of("\"source\"", COLUMNS), "UTC");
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
