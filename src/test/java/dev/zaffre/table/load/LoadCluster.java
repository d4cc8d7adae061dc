package dev.zaffre.table.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.Futures;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.Append;
import dev.zaffre.table.load.TableAdministration.RowCounts;
import dev.zaffre.table.load.TableAdministration.Source;
import dev.zaffre.table.load.TableAdministration.Sync;
import dev.zaffre.table.load.TableAdministration.SyncResult;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.table.write.LoadReport;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.RequestType;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A cluster of three workers that loads sources as the table command does. */
final class LoadCluster implements AutoCloseable {
    final TestCluster nodes;
    final ZaffreClient client;
    private final Transport commands = TestNodes.startTransport("client");
    private volatile List<String> report = List.of();

    LoadCluster(Path root, Map<String, String> settings) throws IOException {
        this(root, 3, settings);
    }

    LoadCluster(Path root, int workerCount, Map<String, String> settings) throws IOException {
        nodes = TestCluster.start(
                Files.createDirectories(root.resolve("data")), root.resolve("state"), workerCount, List.of(), settings);
        client = nodes.createClient();
        commands.registerSyncHandler(LoadReport.REPORT_LOAD, (_, load) -> {
            report = load.sentences();
            return Empty.INSTANCE;
        });
    }

    static Source createSource(Object location, Map<String, String> properties, SourceOptions options) {
        return new Source(location.toString(), false, 0, null, properties, options);
    }

    static String[] parseRow(String text) {
        try {
            return new ObjectMapper().readValue(text, String[].class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    <H, R> R runCommand(RequestType<H, R> type, H request) {
        report = List.of();
        return Futures.getResult(
                commands.connect(nodes.getNode(TestCluster.COORDINATOR).getRpcAddress())
                        .call(type, request, Duration.ofMinutes(2)));
    }

    /** Returns what the last command has printed about the columns and the skipped lines. */
    List<String> getReport() {
        return report;
    }

    void changeTable(Action action, String tableName, Source source) {
        runCommand(TableAdministration.CHANGE_TABLE, new TableChange(action, tableName, source));
    }

    void addTable(String tableName, Object location) {
        changeTable(Action.ADD, tableName, createSource(location, Map.of(), SourceOptions.NONE));
    }

    RowCounts appendFiles(String tableName, Object location) {
        return runCommand(
                TableAdministration.APPEND_ROWS,
                new Append(tableName, createSource(location, Map.of(), SourceOptions.NONE), null, null));
    }

    RowCounts appendNewFiles(String tableName, Object location) {
        return runCommand(
                TableAdministration.APPEND_ROWS,
                new Append(tableName, createSource(location, Map.of(), SourceOptions.NONE), null, null, true, false));
    }

    SyncResult syncTable(String tableName, Long intervalMillis) {
        return runCommand(TableAdministration.SYNC_TABLE, new Sync(tableName, intervalMillis));
    }

    List<String> fetchRows(String sql) {
        try {
            return QueryRows.fetchAll(client, sql);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the name and the type of each column. */
    List<String> describeTable(String tableName) {
        return fetchRows("DESCRIBE " + tableName).stream()
                .map(row -> LoadCluster.parseRow(row))
                .map(fields -> fields[0] + " " + fields[1])
                .toList();
    }

    void assertHasVersion(String tableName, LakehouseTable source, int version) {
        List<String> names = describeTable(tableName).stream()
                .map(column -> column.split(" ")[0])
                .toList();
        String row = names.stream()
                .map("coalesce(\"%s\"::TEXT, 'null')"::formatted)
                .collect(Collectors.joining(" || '|' || "));
        // Spark prints 0.0 for a zero of a floating-point type, and no offset.
        Stream<String> rows = fetchRows("SELECT " + row + " FROM " + tableName).stream()
                .map(text -> parseRow(text)[0].replace("+00|", "|").replace("false|0|", "false|0.0|"))
                .sorted();
        assertThat(Stream.concat(Stream.of(String.join("|", names)), rows))
                .as("version %d", version)
                .containsExactlyElementsOf(source.readExpectedRows(version));
    }

    @Override
    public void close() {
        commands.close();
        client.close();
        nodes.close();
    }
}
