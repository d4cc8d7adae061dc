package dev.zaffre.bench.data;

import com.google.common.io.MoreFiles;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Keeps one shard's {@code files} of a table from replacing, or mixing with, other files in {@code outputDirectory}. */
record TableDirectory(Path outputDirectory, List<GeneratedFile> files, Shard shard) {
    private static final Pattern GENERATED_NAME =
            Pattern.compile("(?<name>(?:part|\\d{4}-\\d\\d-\\d\\d)-(?<shard>\\d{5,9})-\\d+)\\.parquet");

    /** Accepts the files of an equal run, and those of the other shards of the same count. */
    void requireCompatibleFiles() throws IOException {
        for (String name : listNames(outputDirectory)) {
            if (name.equals(getTableName() + ".parquet")
                    || (name.startsWith(getMarkerPrefix()) && !name.equals(getMarkerPrefix() + shard.count()))) {
                throw createConflictError(outputDirectory.resolve(name));
            }
        }
        Set<String> plannedNames = files.stream().map(GeneratedFile::name).collect(Collectors.toSet());
        for (String name : listNames(outputDirectory.resolve(getTableName()))) {
            if (!name.startsWith(".")
                    && !(DatasetSpec.isRecordedIn(outputDirectory) && isCompatible(name, plannedNames))) {
                throw createConflictError(outputDirectory.resolve(getTableName(), name));
            }
        }
    }

    /** The count is in the name of an empty file, because several shards may be generated at once. */
    void recordShardCount() throws IOException {
        MoreFiles.touch(outputDirectory.resolve(getMarkerPrefix() + shard.count()));
    }

    private boolean isCompatible(String fileName, Set<String> plannedNames) {
        Matcher matcher = GENERATED_NAME.matcher(fileName);
        if (!matcher.matches()) {
            return false;
        }
        int shardIndex = Integer.parseInt(matcher.group("shard"));
        return shardIndex == shard.index() ? plannedNames.contains(matcher.group("name")) : shardIndex < shard.count();
    }

    private String getTableName() {
        return files.getFirst().table().name();
    }

    private String getMarkerPrefix() {
        return "." + getTableName() + ".shard-count-";
    }

    private static List<String> listNames(Path directory) throws IOException {
        return Files.isDirectory(directory)
                ? MoreFiles.listFiles(directory).stream()
                        .map(path -> path.getFileName().toString())
                        .toList()
                : List.of();
    }

    private static ZaffreException createConflictError(Path file) {
        return new ZaffreException(
                ErrorCode.INVALID_CONFIGURATION,
                file + " was not generated with this --stripes and --shard count. Choose another output directory.");
    }
}
