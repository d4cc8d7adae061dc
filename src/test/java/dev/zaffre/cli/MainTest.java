package dev.zaffre.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MainTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            frobnicate                                                       | frobnicate
            cluster strat                                                    | restart-node, start
            generate --output DIR --thread 1                                 | did you mean --threads?
            sql --file DIR/missing.sql                                       | missing.sql: No such file or directory
            sql --file DIR/latin-1.sql                                       | not valid UTF-8
            sql --file DIR/latin-1.sql --output DIR/./latin-1.sql            | would overwrite
            generate --output DIR --preset huge                              | --preset
            generate --output DIR --shard 2/2                                | 0 <= I < N
            generate --output DIR --sales-rows 0                             | sales row count
            sql --url localhost -e 1                                         | expected http://HOST:PORT
            sql --page-size 0 -e 1                                           | --page-size must be positive
            cluster status --state-dir DIR                                   | No cluster was started
            cluster start --port 0 --state-dir DIR --data DIR/missing        | is not a directory
            cluster start --port 0 --state-dir DIR --data DIR --workers 0    | --workers must be from 1
            cluster start --port 0 --state-dir DIR --data DIR --set a.b=1    | Unknown configuration key 'a.b'
            cluster start --port 0 --state-dir DIR --data DIR --set node.memory=much | Invalid value 'much'
            cluster start --port 0 --state-dir DIR --data DIR --set node.memory=16 | at least 1MB
            cluster start --port 0 --state-dir DIR --data DIR --lookup-table t       | NAME:KEY_COLUMN
            cluster start --port 0 --state-dir DIR --data DIR --server-cpus 3-1      | range '3-1' is empty
            bench steady                                                     | --state-dir
            bench steady --state-dir DIR --duration soon                     | a duration such as
            cluster start --port 0 --state-dir DIR --data DIR --set spool.size=1     | Known keys: spool.background_rate
            table list --coordinator http://127.0.0.1:1                      | expected HOST:PORT
            bench export --state-dir DIR --query D1                          | E1 or E2
            """)
    void badArgumentsGiveOneLineThatNamesTheCause(String arguments, String expectedText, @TempDir Path directory)
            throws IOException {
        Files.writeString(directory.resolve("latin-1.sql"), "-- é\n", StandardCharsets.ISO_8859_1);
        StringWriter errorOutput = new StringWriter();
        String[] words = arguments.replace("DIR", directory.toString()).split(" ");

        int exitCode = Main.createCommandLine(words)
                .setErr(new PrintWriter(errorOutput))
                .execute(words);

        assertThat(exitCode).isPositive();
        assertThat(errorOutput.toString())
                .startsWith("error: ")
                .contains(expectedText)
                .hasLineCount(1);
    }
}
