package dev.zaffre.table.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.table.load.TableAdministration.Deletion;
import dev.zaffre.testing.DuckDb;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes of loaded tables that need both the table commands and SQL. */
class LoadedTableChangeTest {
    @TempDir
    static Path root;

    @AutoClose
    private static LoadCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new LoadCluster(root, Map.of());
    }

    @Test
    void thePredicateOfADeleteMayHaveASubquery() {
        DuckDb.writeParquet(root.resolve("customers/a.parquet"), "SELECT range AS id FROM range(10)");
        cluster.addTable("Order", root.resolve("customers"));
        cluster.fetchRows("CREATE TABLE erasures AS SELECT 3 AS id UNION ALL SELECT 4 UNION ALL SELECT 77");

        assertThat(deleteRows("order", "id IN (SELECT id FROM erasures) -- requested"))
                .isEqualTo(2);

        assertThatThrownBy(() -> deleteRows("order", "id IN (SELECT 1); DROP TABLE erasures"))
                .hasMessageStartingWith("Invalid predicate");
        assertThatThrownBy(() -> deleteRows("order", "id IN (SELECT 1) OR 1 / (id - 9) > 0"))
                .hasMessageContaining("by zero");
        assertThatThrownBy(() -> deleteRows("order", "id IN (SELECT id FROM absent)"))
                .hasMessageContaining("absent");
        assertThat(cluster.fetchRows("SELECT count(*), sum(id)::int FROM \"Order\""))
                .containsExactly("[8,38]");
    }

    @Test
    void aRenamedPartitionColumnKeepsTheLoadHistoryAndFreesItsName() {
        Path source = root.resolve("visits");
        DuckDb.writeParquet(source.resolve("day=3/a.parquet"), "SELECT range AS id FROM range(10)");
        cluster.addTable("visits", source);

        cluster.fetchRows("ALTER TABLE visits RENAME COLUMN day TO visit_day");
        cluster.fetchRows("ALTER TABLE visits ADD COLUMN day BIGINT");

        assertThat(cluster.appendFiles("visits", source).appendedRowCount()).isZero();
        assertThat(cluster.fetchRows("SELECT sum(id)::int, sum(visit_day)::int, count(day) FROM visits"))
                .containsExactly("[45,30,0]");
    }

    private static long deleteRows(String tableName, String predicate) {
        return cluster.runCommand(TableAdministration.DELETE_ROWS, new Deletion(tableName, predicate))
                .deletedRowCount();
    }
}
