package dev.zaffre.broadcast.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.memory.Buffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A change of a file's mapping has the effect of a reclaimed page that the disk reads back wrong. */
class LoadedSectionTest {
    private static final int SIZE = 8192;

    @TempDir
    Path directory;

    @Test
    void loadedSectionIsIndependentOfItsFile() {
        assertThat(readAfterDamage(SIZE)).isZero();
    }

    @Test
    @ExpectedToFail("A section beyond the cache limit is read from its mapped file, whose pages are not verified again")
    void loadedSectionAboveTheCacheLimitIsIndependentOfItsFile() {
        assertThat(readAfterDamage(SIZE - 1)).isZero();
    }

    private long readAfterDamage(long memoryLimit) {
        try (CacheNode node = new CacheNode(directory, memoryLimit)) {
            SectionFile file = SectionFile.write(directory, SIZE, Buffer::size);
            try (SectionCache.Reference reference = node.acquire(node.addSection(file), node)) {
                Buffer content = (Buffer) reference.getView().join();
                file.getBuffer().setLong(0, -1);
                return content.getLong(0);
            }
        }
    }
}
