package dev.zaffre.table.view;

import dev.zaffre.plan.ViewDefinition;
import dev.zaffre.table.catalog.ViewCoverage;
import dev.zaffre.table.metadata.FileDistribution;
import dev.zaffre.table.metadata.TableProperties;
import java.util.Map;
import java.util.Optional;

/**
 * Maps the files of a fact table to the partitions of a view. It decides which files are aggregated together, and so never a
 * result.
 *
 * @param keyLength how many leading characters of a fact partition's value name the view's partition; 0 if the view has only one
 * @param layoutId that of the fact table
 */
record FactPartitions(int keyLength, int layoutId) {
    /** A week and a quarter may span several months, and are then stored in as many parts. */
    private static final Map<String, Integer> KEY_LENGTHS_BY_UNIT =
            Map.of("year", 4, "quarter", 7, "month", 7, "week", 7, "day", 10, "hour", 13);

    /** The files of different kinds are rewritten at different times, so a unit has only one kind. */
    enum FileKind {
        PARTITIONED,
        TAIL,
        /** Written for an earlier layout of the fact table. */
        OUTDATED
    }

    static FactPartitions of(ViewCoverage view) {
        TableProperties fact = view.getFact().getManifest().properties();
        int keyLength = findPartitionKey(view.getDefinition(), fact)
                .map(view.getDefinition()::findFactColumn)
                .map(column -> column.timeUnit() == null
                        ? Integer.MAX_VALUE
                        : KEY_LENGTHS_BY_UNIT.getOrDefault(column.timeUnit(), Integer.MAX_VALUE))
                .orElse(0);
        return new FactPartitions(keyLength, fact.layoutId());
    }

    /** Returns the first group key that is, or truncates, the partition column of the fact table. */
    static Optional<ViewDefinition.NamedValue> findPartitionKey(ViewDefinition definition, TableProperties fact) {
        TableProperties.Partitioning partitioning = fact.partitioning();
        return definition.keys().stream()
                .filter(key -> {
                    ViewDefinition.FactColumn column = definition.findFactColumn(key);
                    return partitioning != null
                            && column != null
                            && column.name().equals(partitioning.column());
                })
                .findFirst();
    }

    FileKind getKind(FileDistribution file) {
        if (keyLength == 0) {
            return FileKind.PARTITIONED;
        }
        return file.isTail() ? FileKind.TAIL : file.layoutId() == layoutId ? FileKind.PARTITIONED : FileKind.OUTDATED;
    }

    String getKey(FileDistribution file) {
        String value = file.partition();
        return value == null ? "" : value.substring(0, Math.min(keyLength, value.length()));
    }
}
