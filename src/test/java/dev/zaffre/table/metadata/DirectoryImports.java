package dev.zaffre.table.metadata;

import dev.zaffre.table.CoordinatorStorage;
import dev.zaffre.table.load.DirectoryImport;
import dev.zaffre.table.transaction.WorkerCalls;
import java.io.IOException;
import java.util.List;

public final class DirectoryImports {
    private DirectoryImports() {}

    /** Runs {@code request} on a running coordinator, with {@code command} in place of each load. Returns the warnings. */
    public static List<String> importTables(
            CoordinatorStorage coordinator, DirectoryImport.Request request, DirectoryImport.TableCommand command)
            throws IOException {
        return new DirectoryImport(
                        request,
                        coordinator.getCatalog()::beginChange,
                        command,
                        coordinator.getPins(),
                        coordinator.getReplicaLocations(),
                        new WorkerCalls(coordinator.getReplicaLocations()))
                .importTables()
                .messages();
    }
}
