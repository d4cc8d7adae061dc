package dev.zaffre.cli;

import dev.zaffre.cli.cluster.ClusterState;
import dev.zaffre.cli.cluster.Role;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.common.TextTable;
import dev.zaffre.common.Units;
import dev.zaffre.storage.StorageSettings;
import dev.zaffre.storage.TableAdministration;
import dev.zaffre.storage.TableAdministration.Action;
import dev.zaffre.storage.TableAdministration.Source;
import dev.zaffre.storage.TableAdministration.TableChange;
import dev.zaffre.storage.TableAdministration.TableList;
import dev.zaffre.storage.TableAdministration.TableSummary;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.RequestType;
import dev.zaffre.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "table", description = "List and change the tables of a running cluster.")
final class TableCommand {
    private static final Duration LIST_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration CHANGE_TIMEOUT = Duration.ofDays(1);
    private static final List<String> HEADER = List.of("table", "version", "rows", "files", "size", "live replicas");
    private static final int FIRST_NUMERIC_COLUMN = 2;

    static final class Target {
        @Option(names = "--state-dir", paramLabel = "DIR", description = "A local cluster; replaces --coordinator.")
        @Nullable
        Path stateDirectory;

        @Option(
                names = "--coordinator",
                paramLabel = "HOST:PORT",
                description = "The RPC address of the coordinator that storage.writer names.")
        @Nullable
        NodeAddress coordinator;

        @Mixin
        SecretOption secret;

        <H> TableList call(RequestType<H, TableList> type, H request, Duration timeout) throws IOException {
            NodeAddress address = findCoordinator();
            NodeOptions options = new NodeOptions(
                    "table-command",
                    Path.of(""),
                    "127.0.0.1",
                    "127.0.0.1",
                    0,
                    0,
                    secret.readSecret(),
                    List.of(),
                    Configuration.DEFAULTS);
            try (Transport transport = new Transport(options, new Metrics())) {
                return transport.connect(address).call(type, request, timeout).join();
            }
        }

        private NodeAddress findCoordinator() throws IOException {
            if (coordinator != null && stateDirectory == null) {
                return coordinator;
            }
            if (coordinator != null || stateDirectory == null) {
                throw Arguments.createError("Specify either --state-dir or --coordinator");
            }
            ClusterState cluster = ClusterState.read(stateDirectory);
            String writerId = new Configuration(cluster.options().settings()).get(StorageSettings.WRITER);
            return cluster.getNodes(Role.COORDINATOR).stream()
                    .filter(node -> node.id().equals(writerId))
                    .map(node -> NodeAddress.parse(node.rpcAddress()))
                    .findFirst()
                    .orElseThrow(() -> Arguments.createError(
                            StorageSettings.WRITER.key() + " is " + writerId + ", which is not a coordinator"));
        }
    }

    static final class NewVersion {
        @Parameters(paramLabel = "NAME", description = "The table.")
        String tableName;

        @Option(
                names = "--data",
                required = true,
                paramLabel = "DIR",
                description = "The table's Parquet files, on the machine of the coordinator.")
        Path directory;

        @Option(names = "--on-workers", description = "Each worker has a part of the files in DIR on its own machine.")
        boolean isOnWorkers;

        @Option(
                names = "--replicas",
                paramLabel = "N",
                description = "Workers that hold each file. Default: as for the other tables, and at least 2.")
        @Nullable
        Integer replicaCount;

        TableChange createChange(Action action) {
            if (replicaCount != null) {
                Arguments.requirePositive("--replicas", replicaCount);
            }
            Source source = new Source(
                    directory.toAbsolutePath().toString(), isOnWorkers, replicaCount == null ? 0 : replicaCount);
            return new TableChange(action, tableName, source);
        }
    }

    @Command(name = "list", description = "List the stored tables.")
    void listTables(@Mixin Target target) throws IOException {
        printTables(target.call(TableAdministration.LIST_TABLES, Empty.INSTANCE, LIST_TIMEOUT));
    }

    @Command(name = "add", description = "Copy a new table to the workers.")
    void addTable(@Mixin NewVersion version, @Mixin Target target) throws IOException {
        changeTable(version.createChange(Action.ADD), target);
    }

    @Command(name = "replace", description = "Replace all files of a table. Running queries keep the old version.")
    void replaceTable(@Mixin NewVersion version, @Mixin Target target) throws IOException {
        changeTable(version.createChange(Action.REPLACE), target);
    }

    @Command(name = "drop", description = "Remove a table. Its files are deleted when no query uses them.")
    void dropTable(@Parameters(paramLabel = "NAME", description = "The table.") String name, @Mixin Target target)
            throws IOException {
        changeTable(new TableChange(Action.DROP, name, null), target);
    }

    private static void changeTable(TableChange change, Target target) throws IOException {
        printTables(target.call(TableAdministration.CHANGE_TABLE, change, CHANGE_TIMEOUT));
    }

    private static void printTables(TableList list) {
        List<List<String>> rows =
                list.tables().stream().map(TableCommand::formatTable).toList();
        System.out.print(new TextTable(HEADER, index -> index >= FIRST_NUMERIC_COLUMN).formatRows(rows));
        list.tables().stream()
                .filter(table -> table.failure() != null)
                .forEach(table -> ClusterCommand.printWarning(
                        "Table " + table.name() + " cannot be queried. " + table.failure()));
    }

    private static List<String> formatTable(TableSummary table) {
        return List.of(
                table.name(),
                table.version(),
                Long.toString(table.rowCount()),
                Integer.toString(table.fileCount()),
                Units.formatSize(table.byteCount()),
                table.liveReplicaCount() + " of " + table.replicaCount());
    }
}
