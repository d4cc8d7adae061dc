package dev.zaffre.cli;

import dev.zaffre.cli.common.Arguments;
import dev.zaffre.common.TextTable;
import dev.zaffre.common.Units;
import dev.zaffre.table.backup.BackupMessages;
import dev.zaffre.table.backup.BackupMessages.BackupList;
import dev.zaffre.table.backup.BackupMessages.ListRequest;
import dev.zaffre.table.backup.BackupMessages.RestoreRequest;
import dev.zaffre.table.backup.BackupMessages.RestoreResult;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "restore", description = "Restore a backup into a running cluster that has no tables.")
final class RestoreCommand implements Callable<Integer> {
    private static final Duration LIST_TIMEOUT = Duration.ofMinutes(10);

    @Parameters(paramLabel = "LOCATION", description = BackupCommand.LOCATION_DESCRIPTION)
    String location;

    @Mixin
    WriterOption coordinator;

    @Option(names = "--backup", paramLabel = "NAME", description = "Default: the latest.")
    @Nullable
    String name;

    @Option(
            names = "--replicas",
            paramLabel = "N",
            description = "Workers that hold each file. Default: as in the backup.")
    @Nullable
    Integer replicaCount;

    @Option(names = "--list", description = "Only list the backups at the location.")
    boolean listsBackups;

    @Override
    public Integer call() throws IOException {
        String parsedLocation = BackupCommand.parseLocation(location);
        if (listsBackups) {
            printBackups(parsedLocation);
            return ExitCode.OK;
        }
        if (replicaCount != null) {
            Arguments.requirePositive("--replicas", replicaCount);
        }
        RestoreResult result = coordinator.requestChange(
                BackupMessages.RESTORE_BACKUP,
                new RestoreRequest(parsedLocation, name, replicaCount == null ? 0 : replicaCount));
        System.out.printf("Restored backup %s on %d workers.%n", result.backup().formatText(), result.workerCount());
        result.warnings().forEach(ClusterCommand::printWarning);
        return ExitCode.OK;
    }

    private void printBackups(String parsedLocation) throws IOException {
        BackupList list = coordinator.call(BackupMessages.LIST_BACKUPS, new ListRequest(parsedLocation), LIST_TIMEOUT);
        List<List<String>> rows = list.backups().stream()
                .map(backup -> List.of(
                        backup.name(),
                        HexFormat.of().toHexDigits(backup.clusterId()),
                        Integer.toString(backup.tableCount()),
                        Integer.toString(backup.fileCount()),
                        Units.formatSize(backup.byteCount())))
                .toList();
        System.out.print(new TextTable(List.of("backup", "cluster", "tables", "files", "size"), column -> column >= 2)
                .formatRows(rows));
        list.warnings().forEach(ClusterCommand::printWarning);
    }
}
