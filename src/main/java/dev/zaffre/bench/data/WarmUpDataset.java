package dev.zaffre.bench.data;

import static dev.zaffre.bench.data.GeneratedColumn.ofLong;
import static dev.zaffre.bench.data.GeneratedColumn.ofString;
import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.DateType.DATE;
import static io.trino.spi.type.DecimalType.createDecimalType;
import static io.trino.spi.type.IntegerType.INTEGER;
import static io.trino.spi.type.TimestampType.TIMESTAMP_MICROS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Three small tables with the same columns of common types, and common query shapes over them. */
public final class WarmUpDataset {
    public static final String LOOKUP_TABLE = "remote";
    public static final String LOOKUP_KEY = "id";

    /** {@code #} stands for a number from 0 to 9. */
    public static final List<String> QUERIES = List.of(
            "SELECT d.kind, count(*), sum(f.price - f.code * d.price) FROM fact f JOIN dimension d ON f.reference = d.id"
                    + " WHERE f.day BETWEEN DATE '1970-01-02' AND DATE '1970-01-1#' AND d.price > # GROUP BY 1 ORDER BY 3 DESC, 1",
            "SELECT d.id, d.name, sum(f.price) FROM fact f JOIN dimension d ON f.reference = d.id WHERE d.kind = 'kind #'"
                    + " GROUP BY 1, 2 ORDER BY 3 DESC, 1 LIMIT 10",
            "SELECT f.id, f.moment, d.name, r.kind, f.price FROM fact f JOIN dimension d ON f.reference = d.id"
                    + " LEFT JOIN remote r ON f.other = r.id WHERE f.code = # AND d.name LIKE '%1%' ORDER BY f.moment, f.id",
            "SELECT f.other, r.name, count(*), sum(f.price) FROM fact f JOIN remote r ON f.other = r.id"
                    + " WHERE r.kind = 'kind #' GROUP BY 1, 2 ORDER BY 4 DESC, 1 LIMIT 1000",
            "SELECT d.kind, f.kind, sum(f.code), avg(f.price), max(f.day) FROM fact f JOIN dimension d ON f.reference = d.id"
                    + " WHERE f.code > # GROUP BY 1, 2",
            "SELECT kind, max(moment), sum(price * code) FROM fact WHERE moment > TIMESTAMP '1970-01-01 00:2#:00' GROUP BY 1",
            "SELECT f.id, f.moment, f.code, d.name, d.kind, r.kind, f.price FROM fact f JOIN dimension d ON f.reference = d.id"
                    + " LEFT JOIN remote r ON f.other = r.id WHERE f.code >= # ORDER BY f.price DESC, f.id",
            "SELECT f.id, d.name FROM fact f JOIN (SELECT id, name FROM dimension WHERE code + 1 > # LIMIT 100000) d"
                    + " ON f.reference = d.id",
            "SELECT sum(id), max(reference), max(other), sum(code), sum(price), max(moment), count(kind) FROM fact",
            "SELECT d.kind, sum(d.price), count(d.name) FROM fact f JOIN dimension d ON f.reference = d.id"
                    + " WHERE f.day = DATE '1970-01-1#' AND f.id <> 1009 * 7000# AND f.price > # AND d.code < 1# GROUP BY 1",
            "SELECT f.id, d.name, r.kind FROM fact f JOIN dimension d ON f.reference = d.id LEFT JOIN remote r ON f.other = r.id"
                    + " WHERE f.day = DATE '1970-01-1#' AND d.kind = 'kind #' ORDER BY f.moment DESC, f.id LIMIT 100");

    private static final int FACT_ROW_COUNT = 120_000;
    private static final int KEY_COUNT = 70_000;
    private static final int KEY_STRIDE = 1_009;
    private static final int ROW_GROUP_ROW_COUNT = 20_000;

    private WarmUpDataset() {}

    public static void write(Path dataDirectory) throws IOException {
        RandomField random = new RandomField(0, "warm-up");
        List<GeneratedColumn> columns = List.of(
                ofLong("id", BIGINT, row -> row * KEY_STRIDE),
                ofLong("reference", BIGINT, row -> (long) random.getInt(row, KEY_COUNT + 500) * KEY_STRIDE),
                ofLong("other", BIGINT, row -> (long) random.getInt(-row, KEY_COUNT + 500) * KEY_STRIDE)
                        .withNulls(row -> row % 11 == 0),
                ofLong("code", INTEGER, row -> random.getInt(row, 997) % 20),
                ofLong("price", createDecimalType(12, 2), row -> random.getInt(3 * row, 200_000)),
                ofLong("day", DATE, row -> row / 5_000),
                // Its values are too wide for the kernels with 32-bit lanes.
                ofLong("moment", TIMESTAMP_MICROS, row -> random.getInt(7 * row, 2_000_000_000)),
                ofString("kind", row -> "kind " + random.getInt(5 * row, 30)),
                ofString("name", row -> "name number " + row));
        writeTable(new GeneratedTable("fact", columns.subList(0, 8)), FACT_ROW_COUNT, dataDirectory);
        writeTable(new GeneratedTable("dimension", columns), KEY_COUNT, dataDirectory);
        writeTable(new GeneratedTable(LOOKUP_TABLE, columns), KEY_COUNT, dataDirectory);
    }

    private static void writeTable(GeneratedTable table, int rowCount, Path dataDirectory) throws IOException {
        new GeneratedFile(table, "rows", List.of(new RowRange(0, rowCount)), ROW_GROUP_ROW_COUNT).write(dataDirectory);
    }
}
