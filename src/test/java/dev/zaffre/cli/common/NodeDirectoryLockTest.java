package dev.zaffre.cli.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeDirectoryLockTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"derived", "images", "native-libraries", "spill", "spool", "tables", "warm-up"})
    void refusesAUsersFilesThatANodeWouldDelete(String name) throws IOException {
        Files.writeString(Files.createDirectory(directory.resolve(name)).resolve("report.tmp"), "text");

        assertThatThrownBy(() -> NodeDirectoryLock.lockDirectory(directory, "worker-0"))
                .hasMessageContaining("would delete files in its " + name);
        assertThat(directory.toFile().list()).containsExactly(name);
    }

    @Test
    void acceptsOtherFilesANewFileSystemAndTheNodesOwnFiles() throws IOException {
        Files.createDirectories(directory.resolve("spill/lost+found"));
        Files.writeString(Files.createDirectory(directory.resolve("tls")).resolve("ca.pem"), "text");
        NodeDirectoryLock.lockDirectory(directory, "worker-0").close();
        Files.writeString(directory.resolve("spill/1.spill"), "rows");

        NodeDirectoryLock.lockDirectory(directory, "worker-0").close();

        assertThat(directory.resolve("worker-0.node-lock")).exists();
    }
}
