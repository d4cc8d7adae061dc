package dev.zaffre.cli;

import dev.zaffre.cli.common.Arguments;
import dev.zaffre.common.Units;
import dev.zaffre.storage.object.Locations;
import dev.zaffre.table.backup.BackupMessages;
import dev.zaffre.table.backup.BackupMessages.BackupRequest;
import dev.zaffre.table.backup.BackupMessages.BackupResult;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "backup",
        description = "Copy the current catalog and the files that the location lacks, and verify those that it has.",
        showDefaultValues = true)
final class BackupCommand implements Callable<Integer> {
    static final String LOCATION_DESCRIPTION = "s3://BUCKET/PREFIX, or a directory that all nodes share.";

    @Parameters(paramLabel = "LOCATION", description = LOCATION_DESCRIPTION)
    String location;

    @Mixin
    WriterOption coordinator;

    @Option(names = "--keep", paramLabel = "N", description = "Then delete all but this cluster's latest N backups.")
    @Nullable
    Integer keptCount;

    @Option(names = "--rate", paramLabel = "SIZE", description = "The bytes a second that each worker reads.")
    String rate = "100MB";

    @Override
    public Integer call() throws IOException {
        if (keptCount != null) {
            Arguments.requirePositive("--keep", keptCount);
        }
        BackupResult result = coordinator.requestChange(
                BackupMessages.CREATE_BACKUP,
                new BackupRequest(parseLocation(location), parseRate(), keptCount == null ? 0 : keptCount));
        System.out.printf(
                "Wrote backup %s. It copied %d files with %s.%n",
                result.backup().formatText(), result.copiedFileCount(), Units.formatSize(result.copiedByteCount()));
        result.deletedNames().forEach(name -> System.out.println("Deleted backup " + name));
        result.warnings().forEach(ClusterCommand::printWarning);
        return ExitCode.OK;
    }

    static String parseLocation(String text) {
        if (text.isBlank()) {
            throw Arguments.createError("LOCATION is empty, expected " + LOCATION_DESCRIPTION);
        }
        return Locations.parseLocation(text);
    }

    private long parseRate() {
        try {
            long bytesPerSecond = Units.parseSize(rate);
            Arguments.requirePositive("--rate", bytesPerSecond);
            return bytesPerSecond;
        } catch (IllegalArgumentException e) {
            throw Arguments.createError("Invalid --rate '" + rate + "': " + e.getMessage());
        }
    }
}
