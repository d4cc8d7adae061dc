package dev.zaffre.differential;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Tables of awkward values, which all have the same columns. A column draws its values from one pool of literals in
 * every table, so that joins and predicates match.
 */
final class RandomTables {
    /** A table whose unique column {@code id} counts up from {@link #FIRST_ID}. */
    record Table(String name, int rowCount, int fileCount) {}

    /** A column, whose {@code term} is its unqualified name. */
    record PooledColumn(Term term, String sqlType, List<String> literals) {}

    static final int FIRST_ID = -10;
    static final Table FACTS = new Table("facts", 5_000, 2);
    static final List<Table> SMALL_TABLES = List.of(
            new Table("orders", 300, 3),
            new Table("items", 60, 2),
            new Table("regions", 12, 1),
            new Table("singleton", 1, 1),
            new Table("nothing", 0, 1));
    /** Larger than the smallest memory limit; only handwritten statements read it. */
    static final Table BULK = new Table("bulk", 300_000, 3);
    /** The lookup tables and their keys. */
    static final Map<String, String> LOOKUP_KEYS = Map.of("profiles", "id", "labels", "label");

    private static final List<String> WORDS = List.of(
            "a", "b", "ab", "A", "Z", " ", "%", "_", "''", "é", "Ж", "日本", "😀", "\uFFFD", "0", "-", "common prefix ");
    private static final List<String> COMPRESSIONS = List.of("uncompressed", "snappy", "zstd", "gzip", "lz4_raw");

    private final Choices choices;
    private final List<PooledColumn> columns = new ArrayList<>();

    RandomTables(long seed) {
        choices = new Choices(seed);
        addOrdinaryColumns();
        addExtremeColumns();
    }

    List<PooledColumn> getColumns() {
        return columns;
    }

    /** Creates the tables in {@code oracle}, and writes each to a subdirectory of {@code dataDirectory}. */
    void create(DuckDbOracle oracle, Path dataDirectory) throws IOException, SQLException {
        List<Table> tables = new ArrayList<>(SMALL_TABLES);
        tables.addAll(List.of(FACTS, BULK, new Table("profiles", 35, 2), new Table("labels", 12, 1)));
        for (Table table : tables) {
            String key = LOOKUP_KEYS.getOrDefault(table.name(), "id");
            oracle.execute("""
                    CREATE TABLE %s AS SELECT * FROM (SELECT range + %d AS id, %s FROM range(%d))
                    WHERE %s IS NOT NULL QUALIFY row_number() OVER (PARTITION BY %5$s ORDER BY id) = 1 ORDER BY id""".formatted(table.name(), FIRST_ID, createSelectList(), table.rowCount(), key));
            writeFiles(oracle, table, Files.createDirectories(dataDirectory.resolve(table.name())));
        }
    }

    /** The first file has most of the rows, in row groups of the smallest size that the writer supports. */
    private void writeFiles(DuckDbOracle oracle, Table table, Path tableDirectory) throws SQLException {
        for (int fileIndex = 0; fileIndex < table.fileCount(); fileIndex++) {
            oracle.execute("""
                    COPY (SELECT * FROM %s WHERE greatest(0, %d - (id + %d) %% 10) = %d)
                    TO '%s' (ROW_GROUP_SIZE %d, COMPRESSION %s, PARQUET_VERSION %s)""".formatted(
                            table.name(),
                            table.fileCount() - 1,
                            -FIRST_ID,
                            fileIndex,
                            tableDirectory.resolve(fileIndex + ".parquet"),
                            Math.max(2_048, table.rowCount() / 10),
                            choices.pick(COMPRESSIONS),
                            choices.pick("V1", "V2")));
        }
    }

    private String createSelectList() {
        return columns.stream()
                .map(column -> "CASE WHEN %s %% 100 >= %d THEN [%s][CAST(%s %% %d AS INTEGER) + 1] END AS %s"
                        .formatted(
                                createHash(),
                                choices.hasChance(3) ? 100 : choices.pick(List.of(0, 0, 5, 10, 40)),
                                column.literals().stream()
                                        .map(literal -> "CAST(" + literal + " AS " + column.sqlType() + ")")
                                        .collect(Collectors.joining(", ")),
                                createHash(),
                                column.literals().size(),
                                column.term()))
                .collect(Collectors.joining(", "));
    }

    private String createHash() {
        return "hash(range + " + choices.nextLong(0, 1L << 50) + ")";
    }

    private void addOrdinaryColumns() {
        addColumn(new Term("k", Domain.INTEGER, 2, 0), "INTEGER", 30, () -> "" + choices.nextLong(-3, 20));
        addColumn(new Term("n", Domain.INTEGER, 3, 0), "BIGINT", 80, () -> "" + choices.nextLong(-120, 120));
        addColumn(new Term("price", Domain.DECIMAL, 3, 2), "DECIMAL(9,2)", 60, () -> generateDecimal(20_000, 2));
        addColumn(new Term("rate", Domain.DECIMAL, 2, 3), "DECIMAL(18,3)", 30, () -> generateDecimal(12_000, 3));
        // Multiples of a quarter have exact sums in any order.
        addColumn(new Term("weight", Domain.DOUBLE, 2, 2), "DOUBLE", 30, () -> choices.nextLong(-80, 80) / 4.0 + "e0");
        addColumn(new Term("flag", Domain.BOOLEAN), "BOOLEAN", List.of("TRUE", "FALSE"));
        addColumn(new Term("label", Domain.TEXT), "VARCHAR", 16, () -> generateText(2));
        addColumn(new Term("note", Domain.TEXT), "VARCHAR", 400, () -> generateText(12));
        addColumn(new Term("sold_on", Domain.DATE), "DATE", 40, () -> "DATE '" + generateDate() + "'");
        addColumn(
                new Term("sold_at", Domain.TIMESTAMP),
                "TIMESTAMP",
                60,
                () -> "TIMESTAMP '%s %s'"
                        .formatted(
                                generateDate(), choices.pick("00:00:00", "23:59:59.999999", "12:34:56.5", "07:00:01")));
    }

    private void addExtremeColumns() {
        addExtremeColumn("x_tiny", Domain.INTEGER, "TINYINT", "-128 127 0 1 -1 7");
        addExtremeColumn("x_small", Domain.INTEGER, "SMALLINT", "-32768 32767 0 1 -1 128");
        addExtremeColumn("x_int", Domain.INTEGER, "INTEGER", "-2147483648 2147483647 0 1 -1 32768");
        addExtremeColumn(
                "x_big",
                Domain.INTEGER,
                "BIGINT",
                "-9223372036854775808 9223372036854775807 0 1 -1 4294967297 9007199254740993 9007199254740992");
        addExtremeColumn("x_real", Domain.REAL, "REAL", "NaN Infinity -Infinity 0 -0.0 0.1 -1.5 3.4e38 1e-40");
        addExtremeColumn("x_double", Domain.DOUBLE, "DOUBLE", "NaN Infinity -Infinity 0 -0.0 0.1 -1.5 1.7e308 5e-324");
        addExtremeColumn("x_date", Domain.DATE, "DATE", "0001-01-01 9999-12-31 1970-01-01 1969-12-31 1582-10-10");
        addExtremeColumn(
                "x_time",
                Domain.TIMESTAMP,
                "TIMESTAMP",
                "0001-01-01T00:00:00 9999-12-31T23:59:59.999999 1970-01-01T00:00:00 1969-12-31T23:59:59.999999");
        addExtremeColumn("x_bytes", Domain.BINARY, "BYTEA", " a ab \\x00 \\xFF \\x80 abcdefghijklmnopq");
        // The largest value leaves room for a sum over any join.
        List<String> wideDecimals = List.of(
                "9999999999999999999999999.999999",
                "-9999999999999999999999999.999999",
                "18446744073709.551616",
                "9223372036854.775808",
                "-9223372036854.775809",
                "0.000001",
                "0.0",
                "1.0",
                "-1.5");
        addColumn(new Term("x_wide", Domain.DECIMAL, Term.EXTREME, 6), "DECIMAL(38,6)", wideDecimals);
    }

    private void addExtremeColumn(String name, Domain domain, String sqlType, String values) {
        List<String> literals = Pattern.compile(" ")
                .splitAsStream(values)
                .map(value -> "CAST('" + value + "' AS " + sqlType + ")")
                .toList();
        addColumn(new Term(name, domain, Term.EXTREME, 0), sqlType, literals);
    }

    private void addColumn(Term term, String sqlType, int poolSize, Supplier<String> literals) {
        addColumn(term, sqlType, choices.repeat(poolSize, poolSize, literals));
    }

    private void addColumn(Term term, String sqlType, List<String> literals) {
        columns.add(new PooledColumn(term, sqlType, literals));
    }

    private String generateDecimal(long maxUnscaled, int scale) {
        long unscaled = choices.nextLong(-maxUnscaled, maxUnscaled);
        return BigDecimal.valueOf(choices.hasChance(40) ? unscaled / 500 * 500 : unscaled, scale)
                .toPlainString();
    }

    private String generateText(int maxWordCount) {
        return "'" + String.join("", choices.repeat(0, maxWordCount, () -> choices.pick(WORDS))) + "'";
    }

    private LocalDate generateDate() {
        LocalDate anchor = LocalDate.parse(choices.pick("2024-02-29", "2024-12-31", "2025-01-31", "1970-01-01"));
        return anchor.plusDays(choices.hasChance(60) ? choices.nextLong(-2, 2) : choices.nextLong(-400, 400));
    }
}
