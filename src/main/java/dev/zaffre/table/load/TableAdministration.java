package dev.zaffre.table.load;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.sql.write.UrlOptions;
import dev.zaffre.table.coverage.ViewSummary;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.RequestType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The requests of the table command to a coordinator. */
public final class TableAdministration {
    public static final RequestType<Empty, TableList> LIST_TABLES =
            new RequestType<>("storage.list_tables", Empty.class, TableList.class);
    /** The response confirms that the change is durable. */
    public static final RequestType<TableChange, TableList> CHANGE_TABLE =
            new RequestType<>("storage.change_table", TableChange.class, TableList.class);

    /** The response confirms that the change is durable, and that every later statement sees it. */
    public static final RequestType<Append, RowCounts> APPEND_ROWS =
            new RequestType<>("storage.append_rows", Append.class, RowCounts.class);

    /** The response confirms what that of {@link #APPEND_ROWS} does. */
    public static final RequestType<Deletion, RowCounts> DELETE_ROWS =
            new RequestType<>("storage.delete_rows", Deletion.class, RowCounts.class);

    /** The response confirms what that of {@link #APPEND_ROWS} does. */
    public static final RequestType<Sync, SyncResult> SYNC_TABLE =
            new RequestType<>("storage.sync_table", Sync.class, SyncResult.class);

    public static final RequestType<Empty, SyncList> LIST_SYNCS =
            new RequestType<>("storage.list_syncs", Empty.class, SyncList.class);

    /** Part of the message that refuses an append whose request id had rows, of which the table has none left. */
    public static final String DELETED_APPEND_REASON = "its rows were deleted since";

    /** Part of the message that refuses an append of a file that the table may or may not have. */
    public static final String AMBIGUOUS_APPEND_REASON = "is ambiguous";

    private TableAdministration() {}

    /** The kinds of change. */
    public enum Action {
        ADD,
        REPLACE,
        DROP
    }

    /** One change; {@code source} is absent for DROP. With {@code isPrivate}, the same commit revokes the grants to PUBLIC. */
    public record TableChange(
            Action action, String tableName, @Nullable Source source, boolean isPrivate) {
        public TableChange(Action action, String tableName, @Nullable Source source) {
            this(action, tableName, source, /* isPrivate= */ false);
        }
    }

    /**
     * Where the files of a new version are.
     *
     * @param directory a path or an S3 URL; empty for a table of the Iceberg catalog
     * @param onWorkers whether each worker has a part of the table in {@code directory}; otherwise the coordinator has it
     * @param replicaCount 0 for the default
     * @param clusteringKey absent for that of the table's current version
     * @param properties the values of {@code --property}
     */
    public record Source(
            String directory,
            boolean onWorkers,
            int replicaCount,
            @Nullable List<String> clusteringKey,
            Map<String, String> properties,
            SourceOptions options) {
        public Source(
                String directory,
                boolean onWorkers,
                int replicaCount,
                @Nullable List<String> clusteringKey,
                Map<String, String> properties) {
            this(directory, onWorkers, replicaCount, clusteringKey, properties, SourceOptions.NONE);
        }

        public Source(String directory, boolean onWorkers, int replicaCount) {
            this(directory, onWorkers, replicaCount, null);
        }

        public Source(String directory, boolean onWorkers, int replicaCount, @Nullable List<String> clusteringKey) {
            this(directory, onWorkers, replicaCount, clusteringKey, Map.of());
        }

        /** Returns the source of a COPY into {@code columns}. A CSV field whose cast depends on the session is loaded as text. */
        public static Source ofCopy(UrlOptions url, List<Column> columns, int replicaCount) {
            List<Column> fields = columns.stream()
                    .map(column -> column.type().getLayout() == Layout.STRING
                                    || column.type().equals(Type.TIMESTAMPTZ)
                            ? new Column(column.name(), Type.VARCHAR)
                            : column)
                    .toList();
            return new Source(
                    url.location(),
                    false,
                    replicaCount,
                    null,
                    Map.of(),
                    new SourceOptions(
                            url.values(), Map.of(), null, url.isParquet() ? null : url.isCsv() ? fields : columns));
        }

        /** Returns {@code properties}, with {@code clusteringKey} as the value of {@code cluster_by}. */
        Map<String, String> getPropertyValues() {
            Map<String, String> values = new HashMap<>(properties);
            if (clusteringKey != null && values.put("cluster_by", String.join(",", clusteringKey)) != null) {
                throw new ZaffreException(
                        ErrorCode.INVALID_REQUEST, "Pass either --cluster-by or --property cluster_by, not both");
            }
            return values;
        }
    }

    /**
     * Adds the files of {@code source} to a table.
     *
     * @param predicate a SQL condition on the rows that the same change removes first; it must be true for every new row
     * @param requestId identifies a repeat of this request
     * @param loadsOnlyNewFiles whether to skip every file that the table has, or may have, loaded
     * @param allowsColumnChanges whether a file may both lack and add columns
     */
    public record Append(
            String tableName,
            Source source,
            @Nullable String predicate,
            @Nullable String requestId,
            boolean loadsOnlyNewFiles,
            boolean allowsColumnChanges) {
        public Append(String tableName, Source source, @Nullable String predicate, @Nullable String requestId) {
            this(tableName, source, predicate, requestId, false, false);
        }
    }

    /** Removes the rows for which the SQL condition {@code predicate} is true. */
    public record Deletion(String tableName, String predicate) {}

    /**
     * What a change did; nothing if it {@code isRepeat} of earlier appends.
     *
     * @param skippedFileCount the source files that an append left out because they were loaded before
     * @param reloadedFileCount those that it loaded although the table had, or may have had, rows of them
     */
    public record RowCounts(
            long appendedRowCount,
            long deletedRowCount,
            boolean isRepeat,
            int skippedFileCount,
            int reloadedFileCount) {
        public RowCounts(long appendedRowCount, long deletedRowCount, boolean isRepeat) {
            this(appendedRowCount, deletedRowCount, isRepeat, 0, 0);
        }
    }

    /** {@code intervalMillis} is absent to keep the table's interval; 0 only ends its periodic synchronization. */
    public record Sync(String tableName, @Nullable Long intervalMillis) {}

    /** What a synchronization did. The removed rows include those that it loaded again. */
    public record SyncResult(
            String snapshotId, boolean isChanged, int loadedFileCount, long loadedRowCount, long removedRowCount) {}

    /** The tables that have an Iceberg or Delta source. */
    public record SyncList(List<SyncSummary> tables) {}

    /** {@code failure} is that of the last periodic synchronization. */
    public record SyncSummary(
            String name,
            String source,
            String snapshotId,
            long intervalMillis,
            @Nullable String failure) {}

    /** The current tables, in the order of their names. */
    public record TableList(List<TableSummary> tables) {}

    /**
     * One table, or the states of a materialized {@code view}.
     *
     * @param liveReplicaCount the fewest live copies of any of its files
     */
    public record TableSummary(
            String name,
            String version,
            long rowCount,
            int fileCount,
            long byteCount,
            int replicaCount,
            int liveReplicaCount,
            @Nullable String failure,
            @Nullable ViewSummary view) {}
}
