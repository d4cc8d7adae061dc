package dev.zaffre.coordinator.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.testing.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FingerprintLogTest {
    @Test
    void reservedSpaceSufficesWhenNoFileCanBeCreated(@TempDir Path parent) throws IOException {
        Path directory = Files.createDirectory(parent.resolve("spill"));
        try (FingerprintLog log = new FingerprintLog(directory)) {
            new Random(1).longs(20_000).forEach(log::addFingerprint);
            log.addFingerprint(42);
            Polling.waitUntil("the space is reserved", log::tryReserveSpace);
            Files.delete(directory);
            Files.createFile(directory);

            for (int attempt = 0; attempt < 2; attempt++) {
                FingerprintMultiset multiset = log.loadMultiset();
                assertThat(multiset.removeFingerprint(42)).isTrue();
                assertThat(multiset.removeFingerprint(42)).isFalse();
            }

            LongStream.range(0, 4_000).forEach(log::addFingerprint);
            assertThat(log.isIntact()).isTrue();
            assertThat(log.tryReserveSpace()).isFalse();
        }
    }
}
