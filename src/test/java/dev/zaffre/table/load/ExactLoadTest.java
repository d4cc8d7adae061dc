package dev.zaffre.table.load;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.zaffre.storage.object.S3Server;
import dev.zaffre.testing.DuckDb;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Random typed rows arrive unchanged through every path, or the load is refused and changes nothing. */
@Tag("slow")
@EnabledIf(S3Server.IS_INSTALLED)
class ExactLoadTest {
    private static final int SEED_COUNT = Integer.getInteger("zaffre.test.loadSeedCount", 100);

    private static final String EVERY_TYPE = """
            (id bigint, flag boolean, small smallint, ratio real, measure double, price numeric(20,2), quotient numeric, name text,
             bytes bytea, guid uuid, day date, at timestamp, instant timestamptz, span interval, opening time, payload jsonb, tags numeric(4,2)[])""";

    @TempDir
    static Path root;

    private static S3Server server;
    private static LoadCluster cluster;

    private enum Command {
        ADD,
        APPEND_TO_INFERRED,
        APPEND_TO_DECLARED,
        COPY
    }

    @BeforeAll
    static void startCluster() throws IOException {
        server = S3Server.getShared();
        cluster = new LoadCluster(root, server.getSettings());
        cluster.fetchRows("CREATE TABLE originals " + EVERY_TYPE);
        cluster.fetchRows("""
                INSERT INTO originals VALUES
                    (1, true, -7, 0.1, 0.30000000000000004, -1.799, 1.25, e'ü,"x"\\n', '\\x00ff', '550e8400-e29b-41d4-a716-446655440000',
                     '2026-01-02', '2026-01-02 03:04:05.5', '2026-01-02 03:04:05+02', '1 year 2 days 03:00', '08:30', '{"a": [1]}', '{1.5,NULL}'),
                    (2, false, 0, 'NaN', -1e300, 123456789012345678.25, 1e-10, '', '', NULL,
                     '0044-03-15 BC', '0001-01-01 00:00 BC', '1970-01-01 00:00+00', '-1 second', '00:00', 'null', '{}'),
                    (3, NULL, NULL, 3.4e38, 'Infinity', NULL, NULL, 'NA', 'abc', NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)""");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    static IntStream listSeeds() {
        return IntStream.range(0, SEED_COUNT);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void rowsArriveUnchangedOrAreRefused(int seed) throws IOException {
        // The first values of neighboring seeds are similar.
        Random random = new Random(new Random(seed).nextLong());
        Command command = Command.values()[seed % Command.values().length];
        boolean isCsv = random.nextBoolean();
        SampleType fileType = pickType(SampleType.ALL, random);
        SampleType tableType = command == Command.ADD
                ? fileType
                : pickType(
                        SampleType.ALL.stream()
                                .filter(type -> type.family() == fileType.family())
                                .toList(),
                        random);
        String table = "t" + seed;
        List<Object> storedValues = command == Command.ADD ? List.of() : generateValues(tableType, random);
        if (command != Command.ADD) {
            createTable(table, tableType, storedValues, command != Command.APPEND_TO_INFERRED, random);
        }
        List<Object> values = generateValues(fileType, random);
        Path file = root.resolve(table + (isCsv ? ".csv" : ".parquet"));
        writeFile(file, fileType, values, storedValues.size(), random);
        String location = command == Command.COPY || random.nextBoolean() ? uploadFile(file) : file.toString();

        Throwable refusal = catchThrowable(() -> {
            switch (command) {
                case ADD -> cluster.addTable(table, location);
                case COPY ->
                    cluster.fetchRows("COPY %s FROM '%s' %s".formatted(table, location, isCsv ? "(HEADER)" : ""));
                default -> cluster.appendFiles(table, location);
            }
        });

        String description =
                "%s of %s %s from %s to %s".formatted(command, fileType.name(), values, location, tableType.name());
        boolean fits = values.stream().allMatch(tableType.contains());
        if (refusal != null) {
            assertThat(fits).as(description + " has failed: " + refusal).isFalse();
            assertThat(refusal)
                    .as(description)
                    .hasMessageContainingAll(file.getFileName() + (isCsv ? ": line " : ": row "), "of column v");
        }
        if (command == Command.APPEND_TO_INFERRED
                && !isCsv
                && fileType.name().equals("DOUBLE")
                && tableType.name().equals("REAL")) {
            assertThat(cluster.describeTable(table)).as(description).endsWith("v DOUBLE");
        } else if (command != Command.ADD && (fits || refusal != null || command != Command.APPEND_TO_INFERRED)) {
            assertThat(cluster.describeTable(table)).as(description).endsWith("v " + tableType.name());
        }
        List<Object> expectedValues = new ArrayList<>(storedValues);
        expectedValues.addAll(refusal == null ? values : List.of());
        assertThat(cluster.fetchRows("SELECT v::TEXT FROM " + table + " ORDER BY id"))
                .as(description)
                .map(row -> fileType.parseValue(LoadCluster.parseRow(row)[0]))
                .isEqualTo(expectedValues);
    }

    @ParameterizedTest
    @ValueSource(strings = {"parquet", "csv, HEADER"})
    void anExportLoadsBackByEveryPath(String format) {
        String prefix = server.createPrefix();
        cluster.fetchRows("COPY originals TO '%s' (FORMAT %s)".formatted(prefix, format));
        String copied = createEmptyTable("copied_" + format.charAt(0));
        String appended = createEmptyTable("appended_" + format.charAt(0));

        cluster.fetchRows("COPY %s FROM '%s' (FORMAT %s)".formatted(copied, prefix, format));
        cluster.appendFiles(appended, prefix);

        assertHasOriginalRows(copied);
        assertHasOriginalRows(appended);
    }

    @Test
    void theCsvOfAResultLoadsBack() throws IOException, InterruptedException {
        Path file = root.resolve("result.csv");
        try (HttpClient http = HttpClient.newHttpClient()) {
            URI queries = URI.create(cluster.nodes.getUrl() + "/v1/queries");
            String status = http.send(
                            HttpRequest.newBuilder(queries)
                                    .header("Content-Type", "application/json")
                                    .POST(HttpRequest.BodyPublishers.ofString("{\"sql\": \"TABLE originals\"}"))
                                    .build(),
                            HttpResponse.BodyHandlers.ofString())
                    .body();
            String queryId = new ObjectMapper().readTree(status).get("query_id").asText();
            http.send(
                    HttpRequest.newBuilder(URI.create(queries + "/" + queryId + "/rows?offset=0&limit=10&wait=60s"))
                            .header("Accept", "text/csv")
                            .build(),
                    HttpResponse.BodyHandlers.ofFile(file));
        }
        String table = createEmptyTable("result");

        cluster.appendFiles(table, file);

        assertHasOriginalRows(table);
    }

    private static String createEmptyTable(String table) {
        cluster.fetchRows("CREATE TABLE " + table + " " + EVERY_TYPE);
        return table;
    }

    private static void assertHasOriginalRows(String table) {
        assertThat(cluster.fetchRows("SELECT * FROM " + table + " ORDER BY id"))
                .isEqualTo(cluster.fetchRows("SELECT * FROM originals ORDER BY id"));
    }

    private static void createTable(
            String table, SampleType type, List<Object> values, boolean isDeclared, Random random) throws IOException {
        Path file = root.resolve(table + "-first.parquet");
        writeFile(file, type, values, 0, random);
        if (isDeclared) {
            cluster.fetchRows("CREATE TABLE %s (id integer, v %s)".formatted(table, type.name()));
            cluster.appendFiles(table, file);
        } else {
            cluster.addTable(table, file);
        }
    }

    private static void writeFile(Path file, SampleType type, List<Object> values, int firstId, Random random)
            throws IOException {
        boolean isCsv = file.toString().endsWith(".csv");
        Stream<String> rows = IntStream.range(0, values.size()).mapToObj(index -> {
            String text = type.formatValue(values.get(index), random);
            return isCsv
                    ? "%d,\"%s\"\n".formatted(firstId + index, text.replace("\"", "\"\""))
                    : "SELECT %d AS id, '%s'::%s AS v".formatted(firstId + index, text, type.name());
        });
        if (isCsv) {
            Files.writeString(file, rows.collect(joining("", "id,v\n", "")));
        } else {
            DuckDb.writeParquet(file, rows.collect(joining(" UNION ALL ")));
        }
    }

    private static String uploadFile(Path file) throws IOException {
        String location = server.createPrefix() + "/" + file.getFileName();
        server.getStore().writeObject(location, Files.readAllBytes(file));
        return location;
    }

    /** A file of text has a value that no other type has. */
    private static List<Object> generateValues(SampleType type, Random random) {
        Stream<Object> values =
                Stream.generate(() -> type.generateValue(random)).limit(random.nextInt(1, 5));
        return (type.family() == SampleType.Family.TEXT ? Stream.concat(values, Stream.of("text")) : values).toList();
    }

    private static SampleType pickType(List<SampleType> types, Random random) {
        return types.get(random.nextInt(types.size()));
    }
}
