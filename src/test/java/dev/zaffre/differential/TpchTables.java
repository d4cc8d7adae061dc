package dev.zaffre.differential;

import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.stream.Collectors;

/** The TPC-H tables at one scale factor, with DECIMAL amounts as in the specification. */
record TpchTables(double scaleFactor, int fileCount, int rowGroupSize) {
    /** Writes each table as Parquet files below {@code dataDirectory}, and defines a view of them in {@code oracle}. */
    void create(DuckDbOracle oracle, Path dataDirectory) throws IOException, SQLException {
        for (TpchTable<?> table : TpchTable.getTables()) {
            Path directory = Files.createDirectories(dataDirectory.resolve(table.getTableName()));
            for (int part = 1; part <= fileCount; part++) {
                writePart(oracle, table, part, directory);
            }
            oracle.execute("CREATE VIEW %s AS FROM '%s/*.parquet'".formatted(table.getTableName(), directory));
        }
    }

    private void writePart(DuckDbOracle oracle, TpchTable<?> table, int part, Path directory)
            throws IOException, SQLException {
        Path textFile = directory.resolve(part + ".tbl");
        try (Writer writer = Files.newBufferedWriter(textFile)) {
            for (TpchEntity row : table.createGenerator(scaleFactor, part, fileCount)) {
                String line = row.toLine();
                writer.append(line, 0, line.lastIndexOf('|')).append('\n');
            }
        }
        String columns = table.getColumns().stream()
                .map(column -> column.getColumnName() + ": '" + getSqlType(column) + "'")
                .collect(Collectors.joining(", "));
        oracle.execute("""
                COPY (FROM read_csv('%s', delim = '|', header = false, auto_detect = false, columns = {%s}))
                TO '%s' (ROW_GROUP_SIZE %d)""".formatted(textFile, columns, directory.resolve(part + ".parquet"), rowGroupSize));
        Files.delete(textFile);
    }

    private static String getSqlType(TpchColumn<?> column) {
        return switch (column.getType().getBase()) {
            case IDENTIFIER -> "BIGINT";
            case DOUBLE -> "DECIMAL(15,2)";
            case INTEGER, DATE, VARCHAR -> column.getType().getBase().name();
        };
    }
}
