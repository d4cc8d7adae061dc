package dev.zaffre.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SqlLogicScriptTest {
    private static final SqlLogicScript.Engine ENGINE = new SqlLogicScript.Engine() {
        @Override
        public void runStatement(String sql) {}

        @Override
        public List<String> runQuery(String sql) {
            return List.of("2", "1");
        }
    };

    @TempDir
    Path directory;

    @Test
    void wrongRowsFailUntilTheScriptIsRegenerated() throws IOException, SQLException {
        Path path = Files.writeString(directory.resolve("rows.slt"), "# Comment\nquery I rowsort\nSELECT n\n----\n3\n");

        assertThatThrownBy(() -> SqlLogicScript.runScript(path, ENGINE, false)).isInstanceOf(AssertionError.class);
        SqlLogicScript.runScript(path, ENGINE, true);

        assertThat(path).hasContent("# Comment\nquery I rowsort\nSELECT n\n----\n1\n2\n");
        SqlLogicScript.runScript(path, ENGINE, false);
    }

    @Test
    void regenerationDoesNotAcceptAMissingError() throws IOException {
        Path path = Files.writeString(directory.resolve("error.slt"), "statement error INVALID_SQL\nSELECT\n");

        assertThatThrownBy(() -> SqlLogicScript.runScript(path, ENGINE, true)).hasMessageContaining("(none)");
    }
}
