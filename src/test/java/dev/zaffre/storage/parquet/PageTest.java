package dev.zaffre.storage.parquet;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageTest {
    @Test
    void aFileThatIsTruncatedWhileItIsMappedDoesNotEndTheProcess(@TempDir Path directory) throws IOException {
        int bodySize = 1 << 20;
        ByteArrayOutputStream header = new ByteArrayOutputStream();
        Util.writePageHeader(new PageHeader(PageType.DATA_PAGE, bodySize, bodySize).setCrc(0), header);
        Path path = Files.write(
                directory.resolve("a.parquet"), Arrays.copyOf(header.toByteArray(), header.size() + bodySize));

        assertThatThrownBy(() -> {
                    try (Arena arena = Arena.ofConfined()) {
                        MemorySegment content = ParquetFile.mapFile(path, arena);
                        Files.write(path, header.toByteArray());
                        Page.read(content, 0);
                    }
                })
                .isInstanceOf(InternalError.class);
    }
}
