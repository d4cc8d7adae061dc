package dev.zaffre.bench.change;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.IntegerType.INTEGER;

import dev.zaffre.bench.check.Digest;
import dev.zaffre.bench.data.GeneratedColumn;
import dev.zaffre.bench.data.GeneratedFile;
import dev.zaffre.bench.data.GeneratedTable;
import dev.zaffre.bench.data.RowRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A row of any table that the audit changes. Its files also have {@code label}, which is {@code amount} as text. */
record AuditRow(int partitionId, int itemId, long amount) {
    /** Yields the {@link #computeDigest} of each partition of the table {@code :table}. */
    static final String DIGEST_SQL =
            "SELECT partition_id, count(*), sum(amount * (item_id + 1)) FROM :table GROUP BY partition_id";

    private static final int AMOUNT_BOUND = 1_000_000;
    private static final int FILE_COUNT = 3;

    static AuditRow drawRow(int partitionId, int itemId, RandomGenerator random) {
        return new AuditRow(partitionId, itemId, random.nextInt(AMOUNT_BOUND));
    }

    /** Draws rows whose item ids are below {@code itemCount}. */
    static List<AuditRow> drawRows(int partitionId, int rowCount, int itemCount, RandomGenerator random) {
        return Stream.generate(() -> drawRow(partitionId, random.nextInt(itemCount), random))
                .limit(rowCount)
                .toList();
    }

    static Digest computeDigest(List<AuditRow> rows) {
        return new Digest(
                rows.size(),
                rows.stream().mapToLong(row -> row.amount * (row.itemId + 1)).sum());
    }

    /** Writes the subdirectory {@code name} of {@code parentDirectory}. The same rows give the same files. */
    static void writeFiles(List<AuditRow> rows, Path parentDirectory, String name) throws IOException {
        GeneratedTable table = new GeneratedTable(
                name,
                List.of(
                        GeneratedColumn.ofLong("partition_id", INTEGER, row -> rows.get((int) row).partitionId),
                        GeneratedColumn.ofLong("item_id", BIGINT, row -> rows.get((int) row).itemId),
                        GeneratedColumn.ofLong("amount", BIGINT, row -> rows.get((int) row).amount),
                        GeneratedColumn.ofString("label", row -> Long.toString(rows.get((int) row).amount))));
        int fileCount = Math.min(FILE_COUNT, rows.size());
        for (int index = 0; index < fileCount; index++) {
            RowRange range = new RowRange(0, rows.size()).slice(index, fileCount);
            new GeneratedFile(table, "part-" + index, List.of(range), rows.size()).write(parentDirectory);
        }
    }
}
