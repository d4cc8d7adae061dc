package dev.zaffre.storage.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchBuilder;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Interval;
import dev.zaffre.columnar.Type;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParquetOutputTest {
    @TempDir
    Path directory;

    @Test
    void duckDbReadsEveryTypeAndItsNulls() throws Exception {
        Map<Type, Object> values = new LinkedHashMap<>();
        values.put(Type.BOOLEAN, true);
        values.put(Type.TINYINT, -8L);
        values.put(Type.SMALLINT, -16L);
        values.put(Type.INTEGER, -32L);
        values.put(Type.BIGINT, Long.MIN_VALUE);
        values.put(Type.REAL, 1.5);
        values.put(Type.DOUBLE, 0.1);
        values.put(Type.decimal(9, 2), new BigDecimal("-1.25"));
        values.put(Type.decimal(38, 3), new BigDecimal("-12345678901234567890123.456"));
        values.put(Type.NUMERIC, new BigDecimal("-0.33333333333333333333"));
        values.put(Type.VARCHAR, "zäffre");
        values.put(Type.VARBINARY, new byte[] {0, 65});
        values.put(Type.UUID, HexFormat.of().parseHex("550e8400e29b41d4a716446655440000"));
        values.put(Type.DATE, LocalDate.parse("1500-03-01"));
        values.put(Type.TIMESTAMP, LocalDateTime.parse("1969-12-31T23:59:59.999999"));
        values.put(Type.TIMESTAMPTZ, Instant.parse("2026-01-02T03:04:05Z"));
        values.put(Type.INTERVAL, new Interval(0, -2, 0));
        List<List<?>> rows = IntStream.range(0, 200)
                .<List<?>>mapToObj(
                        row -> row % 3 == 1 ? Collections.nCopies(values.size(), null) : List.copyOf(values.values()))
                .toList();
        Path file = writeFile(List.copyOf(values.keySet()), rows);

        List<String> actual = new ArrayList<>();
        try (java.sql.Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                java.sql.Statement statement = duckDb.createStatement()) {
            statement.execute("SET TimeZone = 'UTC'");
            for (int index = 0; index < values.size(); index++) {
                try (ResultSet result = statement.executeQuery(
                        "SELECT concat_ws(' ', typeof(min(c%d)), min(c%<d), count(c%<d), min(file_row_number) FILTER (c%<d IS NULL)) FROM read_parquet('%s', file_row_number = true)"
                                .formatted(index, file))) {
                    result.next();
                    actual.add(result.getString(1));
                }
            }
        }

        assertThat(actual)
                .isEqualTo(Stream.of(
                                "BOOLEAN true",
                                "TINYINT -8",
                                "SMALLINT -16",
                                "INTEGER -32",
                                "BIGINT -9223372036854775808",
                                "FLOAT 1.5",
                                "DOUBLE 0.1",
                                "DECIMAL(9,2) -1.25",
                                "DECIMAL(38,3) -12345678901234567890123.456",
                                "DECIMAL(38,18) -0.333333333333333333",
                                "VARCHAR zäffre",
                                "BLOB \\x00A",
                                "UUID 550e8400-e29b-41d4-a716-446655440000",
                                "DATE 1500-03-01",
                                "TIMESTAMP 1969-12-31 23:59:59.999999",
                                "TIMESTAMP WITH TIME ZONE 2026-01-02 03:04:05+00",
                                "VARCHAR -2 days")
                        .map(text -> text + " 133 1")
                        .toList());
    }

    @Test
    void aNumericThatWouldLoseItsDigitsIsRefused() {
        for (String value : List.of("1e21", "1.5e-18")) {
            assertThatThrownBy(() -> writeFile(List.of(Type.NUMERIC), List.of(List.of(new BigDecimal(value)))))
                    .hasMessageContaining("of column c0 does not fit");
        }
    }

    private Path writeFile(List<Type> types, List<List<?>> rows) throws IOException {
        Path file = directory.resolve("rows.parquet");
        try (MemoryContext memory = MemoryPool.UNLIMITED.createContext();
                OutputStream stream = Files.newOutputStream(file)) {
            BatchBuilder batch = new BatchBuilder(types, memory);
            rows.forEach(batch::appendJavaRow);
            ParquetOutput output = new ParquetOutput(
                    IntStream.range(0, types.size())
                            .mapToObj(index -> new Column("c" + index, types.get(index)))
                            .toList(),
                    stream,
                    1);
            output.writeBatch(batch.build(Batch.NO_SOURCE));
            output.finishFile();
        }
        return file;
    }
}
