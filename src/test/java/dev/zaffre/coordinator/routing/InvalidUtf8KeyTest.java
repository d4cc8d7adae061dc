package dev.zaffre.coordinator.routing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.client.ZaffreClient;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sorts and lays out a table by strings of which two thirds are not UTF-8, so that they become bounds of ranges. */
@Tag("slow")
class InvalidUtf8KeyTest {
    private static final int ROW_COUNT = 60_000;

    /** The file is written with the first list. Of their replacements, U+FFFD would follow the valid one, which lies in between. */
    private static final List<String> PLACEHOLDERS = List.of("<one>", "é<t>", "<two>");

    private static final List<String> PREFIXES = List.of("°one>", "Ã©<t>", "Ètwo>");

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static ZaffreClient client;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("data/people/0.parquet");
        DuckDb.writeParquet(
                file,
                "SELECT i AS id, ['%s'][1 + i %% 3] || i * 7919 %% 10007 AS name, ['%1$s'][1 + i %% 3] AS prefix FROM range(%d) r(i)"
                        .formatted(String.join("', '", PLACEHOLDERS), ROW_COUNT),
                "COMPRESSION uncompressed");
        Files.writeString(
                file,
                Files.readString(file, ISO_8859_1)
                        .replace(PLACEHOLDERS.getFirst(), PREFIXES.getFirst())
                        .replace(PLACEHOLDERS.getLast(), PREFIXES.getLast()),
                ISO_8859_1);
        cluster = TestCluster.start(
                directory.resolve("data"), directory.resolve("state"), 3, List.of(), Map.of("sort.strategy", "range"));
        client = cluster.createClient();
    }

    @Test
    void aSortInRangesHasEachRowOnceInTheOrderOfTheBytes() throws IOException {
        assertThat(QueryRows.fetchAll(client, "SELECT id FROM people ORDER BY name, id"))
                .isEqualTo(listSortedIds());
        assertThat(QueryRows.fetchAll(client, "SELECT id FROM people ORDER BY name DESC, id DESC"))
                .isEqualTo(listSortedIds().reversed());
    }

    @ParameterizedTest
    @ValueSource(strings = {"distribute_by = 'range(name)'", "partition_by = 'prefix'"})
    void aLayoutKeepsEveryRow(String layout) throws IOException {
        QueryRows.fetchAll(client, "DROP TABLE IF EXISTS arranged");
        QueryRows.fetchAll(
                client, "CREATE TABLE arranged WITH (" + layout + ", file_rows = 5000) AS SELECT * FROM people");

        assertThat(QueryRows.fetchAll(client, "SELECT id FROM arranged ORDER BY name, id"))
                .isEqualTo(listSortedIds());
        assertThat(QueryRows.fetchCount(
                        client, "SELECT count(*) FROM arranged WHERE prefix = (SELECT max(prefix) FROM people)"))
                .isEqualTo(ROW_COUNT / 3);
    }

    private static List<String> listSortedIds() {
        return IntStream.range(0, ROW_COUNT)
                .boxed()
                .sorted(Comparator.comparing(
                        id -> (PREFIXES.get(id % 3) + id * 7919 % 10007).getBytes(ISO_8859_1), Arrays::compareUnsigned))
                .map(id -> "[" + id + "]")
                .toList();
    }
}
