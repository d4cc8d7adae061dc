package dev.zaffre.testing;

import static com.google.common.base.Preconditions.checkArgument;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;

/**
 * Runs a file in the sqllogictest format. Blank lines separate its records, and a line that starts with {@code #} is a comment. A record
 * is {@code statement ok}, {@code statement error CODE}, or {@code query TYPES [rowsort]}; then SQL; and for a query {@code ----} and
 * one line for each row. The system property {@code sqllogictest.regenerate} replaces the rows with the actual ones.
 */
public final class SqlLogicScript {
    /** What executes the records. */
    public interface Engine {
        void runStatement(String sql) throws IOException, SQLException;

        /** Returns one line, which is not blank, for each row. */
        List<String> runQuery(String sql) throws IOException, SQLException;
    }

    private static final Path DIRECTORY = Path.of("src/test/resources/sqllogictest");
    private static final String ROW_SEPARATOR = "----";

    private SqlLogicScript() {}

    /** Returns the files of a subdirectory of {@code src/test/resources/sqllogictest}. */
    public static List<Path> listScripts(String directoryName) throws IOException {
        try (Stream<Path> files = Files.list(DIRECTORY.resolve(directoryName))) {
            return files.filter(path -> path.toString().endsWith(".slt"))
                    .sorted()
                    .toList();
        }
    }

    public static void runScript(Path path, Engine engine) throws IOException, SQLException {
        runScript(path, engine, Boolean.getBoolean("sqllogictest.regenerate"));
    }

    static void runScript(Path path, Engine engine, boolean regenerates) throws IOException, SQLException {
        SoftAssertions assertions = new SoftAssertions();
        List<String> records = new ArrayList<>();
        for (String record :
                Splitter.onPattern("\n{2,}").split(Files.readString(path).strip())) {
            String actual = runRecord(record, engine);
            assertions
                    .assertThat(actual)
                    .as("%s; -Dsqllogictest.regenerate=true accepts the actual rows", path)
                    .isEqualTo(record);
            records.add(actual);
        }
        if (regenerates) {
            Files.writeString(path, String.join("\n\n", records) + "\n");
        } else {
            assertions.assertAll();
        }
    }

    /** Returns {@code record} with its actual rows. */
    private static String runRecord(String record, Engine engine) throws IOException, SQLException {
        List<String> input =
                record.lines().takeWhile(line -> !line.equals(ROW_SEPARATOR)).toList();
        List<String> command =
                input.stream().dropWhile(line -> line.startsWith("#")).toList();
        if (command.isEmpty()) {
            return record;
        }
        String header = command.getFirst();
        String sql = String.join("\n", command.subList(1, command.size()));
        if (header.equals("statement ok")) {
            engine.runStatement(sql);
            return record;
        }
        if (header.startsWith("statement error ")) {
            assertThat("statement error " + findErrorCode(sql, engine)).as(sql).isEqualTo(header);
            return record;
        }
        checkArgument(
                header.matches("query [TIR]+( rowsort)?"),
                "The record header is '%s', expected 'statement ok', 'statement error CODE' or 'query TYPES [rowsort]'",
                header);
        Stream<String> rows = engine.runQuery(sql).stream();
        List<String> lines = new ArrayList<>(input);
        lines.add(ROW_SEPARATOR);
        (header.endsWith("rowsort") ? rows.sorted() : rows).forEach(lines::add);
        return String.join("\n", lines);
    }

    private static String findErrorCode(String sql, Engine engine) throws IOException, SQLException {
        try {
            engine.runStatement(sql);
            return "(none)";
        } catch (ZaffreException e) {
            return e.getCode().name();
        }
    }
}
