package dev.zaffre.cli;

import dev.zaffre.cli.common.Arguments;
import dev.zaffre.common.TextTable;
import dev.zaffre.common.Units;
import dev.zaffre.storage.object.Locations;
import dev.zaffre.table.coverage.ViewSummary;
import dev.zaffre.table.load.SourceOptions;
import dev.zaffre.table.load.TableAdministration;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.Append;
import dev.zaffre.table.load.TableAdministration.Deletion;
import dev.zaffre.table.load.TableAdministration.RowCounts;
import dev.zaffre.table.load.TableAdministration.Source;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.table.load.TableAdministration.TableList;
import dev.zaffre.table.load.TableAdministration.TableSummary;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.RequestType;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "table", description = "List and change the tables of a running cluster.")
final class TableCommand {
    static final Duration LIST_TIMEOUT = Duration.ofSeconds(30);

    private static final List<String> HEADER = List.of("table", "version", "rows", "files", "size", "live replicas");
    private static final List<String> VIEW_HEADER =
            List.of("materialized view", "fact table", "rows", "files", "size", "live replicas", "uncovered rows");
    private static final List<String> SYNC_HEADER = List.of("synchronized table", "source", "snapshot", "interval");
    private static final int FIRST_NUMERIC_COLUMN = 2;
    private static final String PRIVATE_DESCRIPTION =
            "Grant nothing to PUBLIC, so that only admins and the users with a GRANT read the table.";

    static final class NewVersion {
        @Parameters(paramLabel = "NAME", description = "The table.")
        String tableName;

        @Option(
                names = "--data",
                paramLabel = "SOURCE",
                description =
                        "Parquet or CSV files, or an Iceberg or Delta table: s3://BUCKET/PREFIX, or a path on the machine of the coordinator.")
        @Nullable
        String location;

        @Option(
                names = "--iceberg-table",
                paramLabel = "NAMESPACE.TABLE",
                description = "Instead of --data, a table of the REST catalog at iceberg.catalog_url.")
        @Nullable
        String icebergTable;

        @Option(
                names = "--option",
                paramLabel = "KEY=VALUE",
                description =
                        "How to read CSV files: format, delimiter, header, encoding, quote, null, skip_lines, skip_footer, date_order, decimal_separator or empty_rows. Default: inferred. For other sources, unsupported_columns=omit. Repeatable.")
        Map<String, String> options = new LinkedHashMap<>();

        @Option(
                names = "--column",
                paramLabel = "NAME=TYPE",
                description =
                        "Declares the SQL type of a column of CSV or Parquet files. Repeatable. Default: inferred.")
        Map<String, String> columnTypes = new LinkedHashMap<>();

        @Option(
                names = "--on-workers",
                description = "Each worker has a part of the files in SOURCE on its own machine.")
        boolean isOnWorkers;

        @Option(
                names = "--replicas",
                paramLabel = "N",
                description = "Workers that hold each file. Default: as for the other tables,"
                        + " and at least 2, or 3 from 16 workers on.")
        @Nullable
        Integer replicaCount;

        @Option(
                names = "--cluster-by",
                paramLabel = "COLUMN,...",
                description = "Sort the rows of each file by these columns; '' for none. Default: as the table is now.")
        @Nullable
        String clusteringKey;

        @Option(
                names = "--property",
                paramLabel = "KEY=VALUE",
                description = "A table property, such as partition_by=day. Repeatable.")
        Map<String, String> properties = new LinkedHashMap<>();

        TableChange createChange(Action action, boolean isPrivate) {
            return new TableChange(action, tableName, createSource(), isPrivate);
        }

        Source createSource() {
            if (replicaCount != null) {
                Arguments.requirePositive("--replicas", replicaCount);
            }
            if ((location == null) == (icebergTable == null)) {
                throw Arguments.createError("Pass either --data or --iceberg-table");
            }
            return new Source(
                    location == null ? "" : Locations.parseLocation(location),
                    isOnWorkers,
                    replicaCount == null ? 0 : replicaCount,
                    clusteringKey == null ? null : Arguments.splitNames(clusteringKey),
                    properties,
                    new SourceOptions(options, columnTypes, icebergTable, null));
        }
    }

    static final class AppendOptions {
        @Option(
                names = "--replace-where",
                paramLabel = "PREDICATE",
                description = "In the same change, first remove the rows for which this SQL condition is true."
                        + " It must be true for every row of the files.")
        @Nullable
        String predicate;

        @Option(
                names = "--request-id",
                paramLabel = "ID",
                description = "Names this append, so that it applies once. A new id also loads ambiguous files,"
                        + " or all files again if none is new or ambiguous.")
        @Nullable
        String requestId;

        @Option(
                names = "--new-files-only",
                description = "Skip every file that the table has, or may have, loaded, also if its rows were deleted.")
        boolean loadsOnlyNewFiles;

        @Option(names = "--allow-column-changes", description = "Accept files that both lack and add columns.")
        boolean allowsColumnChanges;
    }

    @Command(name = "list", description = "List the stored tables and the materialized views.")
    void listTables(@Mixin WriterOption writer) throws IOException {
        printTables(writer.call(TableAdministration.LIST_TABLES, Empty.INSTANCE, LIST_TIMEOUT));
        printSyncs(writer.call(TableAdministration.LIST_SYNCS, Empty.INSTANCE, LIST_TIMEOUT)
                .tables());
    }

    @Command(name = "add", description = "Copy a new table to the workers.")
    void addTable(
            @Mixin NewVersion version,
            @Option(names = "--private", description = PRIVATE_DESCRIPTION) boolean isPrivate,
            @Mixin WriterOption writer)
            throws IOException {
        changeTable(version.createChange(Action.ADD, isPrivate), writer);
    }

    @Command(name = "replace", description = "Replace all files of a table. Running queries keep the old version.")
    void replaceTable(
            @Mixin NewVersion version,
            @Option(names = "--private", description = PRIVATE_DESCRIPTION) boolean isPrivate,
            @Mixin WriterOption writer)
            throws IOException {
        changeTable(version.createChange(Action.REPLACE, isPrivate), writer);
    }

    @Command(name = "append", description = "Add files to a table atomically, except those that it has already loaded.")
    void appendRows(@Mixin NewVersion files, @Mixin AppendOptions options, @Mixin WriterOption writer)
            throws IOException {
        String name = files.tableName;
        Append request = new Append(
                name,
                files.createSource(),
                options.predicate,
                options.requestId,
                options.loadsOnlyNewFiles,
                options.allowsColumnChanges);
        RowCounts counts = requestChange(writer, TableAdministration.APPEND_ROWS, request);
        if (counts.isRepeat()) {
            System.out.println(
                    counts.skippedFileCount() == 0
                            ? "Nothing changed: this request was already appended to " + name + "."
                            : "Nothing changed: the source has no new file.");
        } else {
            if (options.predicate != null) {
                printDeletion(counts, name);
            }
            System.out.println("Appended " + formatCount(counts.appendedRowCount(), "row") + " to " + name + ".");
        }
        if (counts.skippedFileCount() > 0) {
            System.out.println("Skipped " + formatCount(counts.skippedFileCount(), "file") + " that " + name
                    + (options.loadsOnlyNewFiles ? " has, or may have," : " has") + " already loaded.");
        }
        if (counts.reloadedFileCount() > 0) {
            ClusterCommand.printWarning("Because its --request-id is new, the append includes "
                    + formatCount(counts.reloadedFileCount(), "file") + " that " + name
                    + " had, or may have had, already");
        }
    }

    @Command(name = "sync", description = "Bring a table to the current snapshot of its Iceberg or Delta source.")
    void syncTable(
            @Parameters(paramLabel = "NAME", description = "The table.") String name,
            @Option(
                            names = "--interval",
                            paramLabel = "DURATION",
                            description = "From now on, the cluster repeats this so often; off ends that.")
                    @Nullable
                    String interval,
            @Mixin WriterOption writer)
            throws IOException {
        Long intervalMillis = interval == null ? null : parseIntervalMillis(interval);
        TableAdministration.SyncResult result = requestChange(
                writer, TableAdministration.SYNC_TABLE, new TableAdministration.Sync(name, intervalMillis));
        if (intervalMillis != null && intervalMillis == 0) {
            System.out.println("The cluster no longer synchronizes " + name + ".");
            return;
        }
        System.out.println(
                result.isChanged()
                        ? "Synchronized %s to snapshot %s: loaded %s from %s, and removed %s."
                                .formatted(
                                        name,
                                        result.snapshotId(),
                                        formatCount(result.loadedRowCount(), "row"),
                                        formatCount(result.loadedFileCount(), "file"),
                                        formatCount(result.removedRowCount(), "row"))
                        : "Nothing changed: " + name + " has the current snapshot, " + result.snapshotId() + ".");
        if (interval != null) {
            System.out.println("The cluster synchronizes " + name + " every " + interval + ".");
        }
    }

    @Command(name = "delete", description = "Remove rows from a table atomically.")
    void deleteRows(
            @Parameters(paramLabel = "NAME", description = "The table.") String name,
            @Option(
                            names = "--where",
                            required = true,
                            paramLabel = "PREDICATE",
                            description = "The SQL condition that is true for the rows to remove.")
                    String predicate,
            @Mixin WriterOption writer)
            throws IOException {
        Deletion request = new Deletion(name, predicate);
        printDeletion(requestChange(writer, TableAdministration.DELETE_ROWS, request), name);
    }

    @Command(name = "drop", description = "Remove a table. Its files are deleted when no query uses them.")
    void dropTable(@Parameters(paramLabel = "NAME", description = "The table.") String name, @Mixin WriterOption writer)
            throws IOException {
        var _ = requestChange(writer, TableAdministration.CHANGE_TABLE, new TableChange(Action.DROP, name, null));
        System.out.println("Dropped table " + name + ".");
    }

    private static void changeTable(TableChange change, WriterOption writer) throws IOException {
        printTables(requestChange(writer, TableAdministration.CHANGE_TABLE, change));
    }

    private static <H, R> R requestChange(WriterOption writer, RequestType<H, R> type, H request) throws IOException {
        AtomicBoolean isPending = new AtomicBoolean(true);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            if (isPending.get()) {
                ClusterCommand.printWarning(
                        "The change is not confirmed, but may take effect. The command was terminated");
            }
        }));
        try {
            return writer.requestChange(type, request);
        } finally {
            isPending.set(false);
        }
    }

    private static long parseIntervalMillis(String text) {
        try {
            return text.equals("off")
                    ? 0
                    : Math.max(1, Units.parseDuration(text).toMillis());
        } catch (IllegalArgumentException e) {
            throw Arguments.createError("Invalid --interval '" + text + "': " + e.getMessage() + ", or off");
        }
    }

    private static void printSyncs(List<TableAdministration.SyncSummary> tables) {
        if (tables.isEmpty()) {
            return;
        }
        System.out.println();
        System.out.print(new TextTable(SYNC_HEADER, _ -> false)
                .formatRows(tables.stream()
                        .map(table -> List.of(
                                table.name(),
                                table.source(),
                                table.snapshotId(),
                                table.intervalMillis() == 0
                                        ? "off"
                                        : SettingsReference.formatDuration(Duration.ofMillis(table.intervalMillis()))))
                        .toList()));
        tables.stream()
                .filter(table -> table.failure() != null)
                .forEach(table -> ClusterCommand.printWarning(
                        "The last synchronization of " + table.name() + " failed. " + table.failure()));
    }

    private static void printDeletion(RowCounts counts, String tableName) {
        System.out.println("Deleted " + formatCount(counts.deletedRowCount(), "row") + " from " + tableName + ".");
    }

    private static String formatCount(long count, String noun) {
        return count + " " + noun + (count == 1 ? "" : "s");
    }

    private static void printTables(TableList list) {
        List<List<String>> rows = list.tables().stream()
                .filter(table -> table.view() == null)
                .map(TableCommand::formatTable)
                .toList();
        System.out.print(new TextTable(HEADER, index -> index >= FIRST_NUMERIC_COLUMN).formatRows(rows));
        List<List<String>> viewRows = list.tables().stream()
                .filter(table -> table.view() != null)
                .map(TableCommand::formatView)
                .toList();
        if (!viewRows.isEmpty()) {
            System.out.println();
            System.out.print(new TextTable(VIEW_HEADER, index -> index >= FIRST_NUMERIC_COLUMN).formatRows(viewRows));
        }
        list.tables().stream()
                .filter(table -> table.failure() != null)
                .forEach(table -> ClusterCommand.printWarning(
                        "Table " + table.name() + " cannot be queried. " + table.failure()));
    }

    private static List<String> formatView(TableSummary states) {
        ViewSummary view = Objects.requireNonNull(states.view());
        List<String> row = new ArrayList<>(formatTable(states));
        row.set(1, view.factName());
        row.add(Long.toString(view.uncoveredRowCount()));
        return row;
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
