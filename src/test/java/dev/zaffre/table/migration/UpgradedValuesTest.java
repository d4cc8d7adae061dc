package dev.zaffre.table.migration;

import static dev.zaffre.table.StorageCluster.WRITER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.client.ZaffreClient;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.TypeWidening;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Values outside their column's type, which the previous release imported. */
class UpgradedValuesTest {
    private static final Path FIXTURE =
            Path.of("src/test/resources/values-format-4").toAbsolutePath();

    @Test
    void aStoredDecimalBeyondItsPrecisionWidensItsColumn(@TempDir Path root) throws IOException {
        try (StorageCluster cluster = startUpgradedCluster(root);
                TableSnapshot snapshot = cluster.getWriter().pinTables()) {
            assertThat(StorageCluster.createScan(snapshot, "decimals", null).columns())
                    .containsExactly(new Column("v", Type.decimal(18, 2)));
            assertThat(cluster.readTable(snapshot, "decimals"))
                    .extracting(List::getFirst)
                    .containsExactly(new BigDecimal("1234567890123456.78"), new BigDecimal("1.00"));
        }
    }

    /** The table has the bytes 0xE8 and 0xE9. */
    @Test
    void storedStringsWithInvalidUtf8StayDistinct(@TempDir Path root, @TempDir Path dataDirectory) throws IOException {
        startUpgradedCluster(root).close();
        try (TestCluster cluster = TestCluster.start(dataDirectory, root, 1, List.of(), Map.of());
                ZaffreClient client = cluster.createClient()) {
            assertThat(QueryRows.fetchAll(client, "SELECT v::bytea FROM strings ORDER BY v"))
                    .hasSize(2)
                    .doesNotHaveDuplicates();
            assertThat(QueryRows.fetchCount(
                            client, "SELECT count(DISTINCT v) FROM strings WHERE v::bytea IN (x'e8', x'e9')"))
                    .isEqualTo(2);
            assertThat(List.of(
                            "octet_length(v) > 1 AND upper(v) = 'A'",
                            "octet_length(v) > 1 AND length(v) = 1",
                            "octet_length(v) > 1 AND v ILIKE 'a'",
                            "octet_length(v) > 1 AND v LIKE '_'",
                            "(octet_length(v) = 2 AND upper(v) = 'A') OR (octet_length(v) = 3 AND upper(v) = 'A')",
                            "v IN (SELECT v FROM strings GROUP BY v HAVING count(*) > 1 AND upper(v) = 'A')",
                            "ascii('é' || v) <> 233",
                            "substr('aéc' || v, 2, 2) <> 'éc'",
                            "right(v || 'aé', 2) <> 'aé'",
                            "strpos('éb' || v, 'b') <> 2",
                            "lpad('aé' || v, 2) <> 'aé'",
                            "octet_length(trim(' a' || v || 'b ')) <> 3",
                            "split_part('a,' || v, ',', 1) <> 'a'",
                            "'aéc' || v NOT LIKE 'a_c%'"))
                    .as("conditions that do not read the invalid bytes")
                    .allSatisfy(condition -> assertThat(
                                    QueryRows.fetchCount(client, "SELECT count(*) FROM strings WHERE " + condition))
                            .isZero());
            for (String expression : List.of(
                    "v",
                    "strpos(v || 'a', 'a')",
                    "right('a' || v, 1) = ''",
                    "left(v, 1)",
                    "upper(v) = ''",
                    "ascii(v)",
                    "length(v)",
                    "substr(v, 2)",
                    "v ~ '.'",
                    "v LIKE '_'",
                    "reverse(v) = ''",
                    "lpad(v, 2) = ''")) {
                QueryRows.assertFailure(
                        ErrorCode.INVALID_VALUE,
                        () -> QueryRows.fetchAll(client, "SELECT " + expression + " FROM strings"));
            }
        }
    }

    @ParameterizedTest
    @MethodSource("listBounds")
    void onlyABoundOutsideItsTypeChangesTheTypeAndTheVersion(
            Type storedType, String minimum, String maximum, Type expectedType) throws IOException {
        TableSchema stored =
                new TableSchema("t", "1", List.of(new TableColumn("v", storedType, 2, 8, null, null)), 2, null);
        Map<String, ChunkStatistics> statistics = Map.of("v", new ChunkStatistics(minimum, maximum, false, true));
        Manifest manifest = Manifest.of(
                stored, 1, List.of(new Manifest.Entry(1, "t/a.parquet", 1, List.of(), List.of(2), statistics)));

        TableSchema decoded = TypeWidening.widenSchema(stored, manifest.parts());

        assertThat(decoded.columns().getFirst().type()).isEqualTo(expectedType);
        assertThat(decoded.version().equals(stored.version())).isEqualTo(expectedType.equals(storedType));
    }

    static Stream<Arguments> listBounds() {
        return Stream.of(
                Arguments.of(Type.decimal(4, 2), "-99.99", "99.99", Type.decimal(4, 2)),
                Arguments.of(Type.decimal(2, 2), "0", "0.99", Type.decimal(2, 2)),
                Arguments.of(Type.decimal(4, 2), "-100.00", "1.00", Type.decimal(5, 2)),
                Arguments.of(Type.decimal(18, 0), "0", "9000000000000000000", Type.decimal(19, 0)),
                Arguments.of(Type.TINYINT, "-128", "127", Type.TINYINT),
                Arguments.of(Type.TINYINT, "0", "128", Type.INTEGER),
                Arguments.of(Type.SMALLINT, "-32769", "0", Type.INTEGER));
    }

    private static StorageCluster startUpgradedCluster(Path root) throws IOException {
        StorageCluster cluster = new StorageCluster(root);
        cluster.copyDisk(FIXTURE.resolve(WRITER).toString(), WRITER);
        cluster.copyDisk(FIXTURE.resolve("worker-0").toString(), "worker-0");
        cluster.startNodes(1);
        return cluster;
    }
}
