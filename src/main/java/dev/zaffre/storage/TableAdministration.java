package dev.zaffre.storage;

import dev.zaffre.transport.Empty;
import dev.zaffre.transport.RequestType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests of the table command to a coordinator. */
public final class TableAdministration {
    public static final RequestType<Empty, TableList> LIST_TABLES =
            new RequestType<>("storage.list_tables", Empty.class, TableList.class);
    /** Only the designated writer accepts it. The response confirms that the change is durable. */
    public static final RequestType<TableChange, TableList> CHANGE_TABLE =
            new RequestType<>("storage.change_table", TableChange.class, TableList.class);

    private TableAdministration() {}

    /** The kinds of change. */
    public enum Action {
        ADD,
        REPLACE,
        DROP
    }

    /** One change; {@code source} is absent for DROP. */
    public record TableChange(
            Action action, String tableName, @Nullable Source source) {}

    /**
     * Where the files of a new version are.
     *
     * @param onWorkers whether each worker has a part of the table in {@code directory}; otherwise the writer has it all
     * @param replicaCount 0 for the default
     */
    public record Source(String directory, boolean onWorkers, int replicaCount) {}

    /** The current tables, in the order of their names. */
    public record TableList(List<TableSummary> tables) {}

    /**
     * One table.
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
            @Nullable String failure) {}
}
