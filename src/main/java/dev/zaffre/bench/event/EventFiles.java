package dev.zaffre.bench.event;

import dev.zaffre.bench.data.DatasetGenerator;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.RetailTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;

/** The Parquet files of a schedule's table changes, below {@code directory}. They are the same on every machine. */
public record EventFiles(DatasetSpec dataset, EventSchedule schedule, Path directory) {
    /** Also writes version 0 of the products, with which the table is restored. */
    public void writeFiles() throws IOException {
        int replacementCount = schedule.getTimes(EventKind.REPLACEMENT).size();
        for (int version = 0; replacementCount > 0 && version <= replacementCount; version++) {
            new DatasetGenerator(dataset, schedule.createRevision(version, 0))
                    .generate(
                            Set.of(RetailTable.PRODUCT),
                            getVersionDirectory(version),
                            Runtime.getRuntime().availableProcessors());
        }
        for (int ordinal = 1; ordinal <= schedule.getTimes(EventKind.APPEND).size(); ordinal++) {
            new DatasetGenerator(dataset, schedule.createRevision(0, ordinal))
                    .generateLastAppend(getAppendDirectory(ordinal));
        }
    }

    Path getProductDirectory(int version) {
        return getVersionDirectory(version).resolve("product");
    }

    Path getSalesDirectory(int ordinal) {
        return getAppendDirectory(ordinal).resolve("sales");
    }

    private Path getVersionDirectory(int version) {
        return directory.resolve("version-" + version);
    }

    private Path getAppendDirectory(int ordinal) {
        return directory.resolve("append-" + ordinal);
    }
}
