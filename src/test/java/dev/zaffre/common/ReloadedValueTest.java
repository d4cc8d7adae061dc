package dev.zaffre.common;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.transport.tls.TlsSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReloadedValueTest {
    @Test
    void onlyStableAndValidContentReplacesTheValue(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("sizes"), "1KB");
        ReloadedValue<List<Long>> sizes = new ReloadedValue<>(List.of(file), () -> {
            List<Long> values = new ArrayList<>();
            LineFiles.parseLines(TlsSettings.CA_FILE, file, line -> values.add(Long.parseLong(line.replace("KB", ""))));
            return values;
        });

        Files.writeString(file, "2");
        sizes.pollFiles();
        Files.writeString(file, "20KB");
        sizes.pollFiles();
        assertThat(sizes.get()).containsExactly(1L);
        sizes.pollFiles();
        assertThat(sizes.get()).containsExactly(20L);

        Files.writeString(file, "invalid");
        sizes.pollFiles();
        sizes.pollFiles();
        assertThat(sizes.get()).containsExactly(20L);
    }
}
