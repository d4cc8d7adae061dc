package dev.zaffre.lookup.redis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RedisConfigurationTest {
    private static final String VALID_FILE = """
            {"endpoints": ["redis://:hunter2@127.0.0.1:1"], "tables": [
              {"name": "t", "key_column": "id", "key_prefix": "t:", "columns": {"id": "BIGINT", "v": "DATE"}}]}
            """;

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            redis://             | http://                  | endpoints[0] is not redis[s]://
            @127                 | ^@127                    | endpoints[0] is not redis[s]://
            :1"]                 | :1", "redis://b"]        | endpoints has 2 URIs; expected 1, or more with "cluster": true
            "redis://:hunter2    | hunter2                  | malformed JSON
            @127                 | #x@127                   | percent-encode special characters
            @127                 | ?x@127                   | percent-encode special characters
            @127                 | /1@127                   | percent-encode special characters
            :hunter2             | :x@hunter2               | percent-encode special characters
            @127.0.0.1:1         | ''                       | endpoints[0] is not redis[s]://
            :1"]                 | :1/2"], "cluster": true  | only database 0 can be read
            "tables"             | "tabels"                 | unknown field 'tabels'
            "tables"             | "ca_file": "x", "tables" | cannot read ca_file
            "key_prefix": "t:",  | ''                       | missing key_prefix of table t
            "key_column": "id"   | "key_column": "k"        | key_column k is not among the columns of table t
            "key_column": "id"   | "key_column": "v"        | key_column t.v is DATE; expected an integer type
            "DATE"               | "MONEY"                  | column t.v has the type 'MONEY'
            "DATE"               | "DECIMAL(40,2)"          | Invalid type DECIMAL(40,2)
            "v"                  | "ID"                     | column ID is declared twice
            "v"                  | "id"                     | a repeated field
            "name": "t"          | "name":"t","row_count":0 | row_count of table t is 0
            """)
    void refusesAnInvalidFileWithoutQuotingThePassword(String text, String replacement, String message)
            throws IOException {
        Path file = Files.writeString(directory.resolve("redis.json"), VALID_FILE.replace(text, replacement));

        assertThatThrownBy(() -> RedisConfiguration.read(file))
                .isInstanceOfSatisfying(
                        ZaffreException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_CONFIGURATION))
                .hasMessageContainingAll(file.toString(), message)
                .hasMessageNotContaining("hunter2");
    }

    @Test
    void refusesAMissingFile() {
        assertThatThrownBy(() -> RedisConfiguration.read(directory.resolve("none.json")))
                .hasMessageContainingAll("none.json", "cannot read it");
    }
}
