package dev.zaffre.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.ErrorCode;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BlockCacheTest {
    private static final int SIZE = 1000;

    @AutoClose
    private final MemoryContext memory = MemoryPool.UNLIMITED.createContext();

    private final Buffer file = memory.allocateZeroed(SIZE);

    @AutoClose
    private final BlockChecksums checksums = new BlockChecksums(file, 6, () -> Path.of("spill"));

    private final BlockCache cache =
            new BlockCache(2, address -> checksums.containsAddress(address) ? checksums : BlockChecksums.NONE);

    @BeforeEach
    void computeChecksums() {
        checksums.updateRange(file.address(), file);
    }

    @Test
    void unalignedAccessesMatchPlainMemory() {
        Random random = new Random(1);
        Buffer expected = memory.allocateZeroed(SIZE);
        Buffer actual = memory.allocate(SIZE);
        for (int step = 0; step < 1000; step++) {
            int wordOffset = random.nextInt(SIZE - Long.BYTES + 1);
            NativeMemory.setLong(expected.address() + wordOffset, random.nextLong());
            cache.copyBytes(expected.address() + wordOffset, file.address() + wordOffset, Long.BYTES);
            int sourceOffset = random.nextInt(SIZE / 4);
            int targetOffset = SIZE / 2 + random.nextInt(SIZE / 4);
            int byteCount = random.nextInt(SIZE / 4);
            expected.copyTo(sourceOffset, expected, targetOffset, byteCount);
            cache.copyBytes(file.address() + sourceOffset, file.address() + targetOffset, byteCount);

            int readOffset = random.nextInt(SIZE - Long.BYTES + 1);
            assertThat(cache.readLong(file.address() + readOffset))
                    .isEqualTo(NativeMemory.getLong(expected.address() + readOffset));
            cache.copyBytes(file.address(), actual.address(), SIZE);
            assertThat(actual.asByteBuffer()).isEqualTo(expected.asByteBuffer());
        }
    }

    @Test
    void damagedBlockIsNeverCached() {
        assertThat(cache.readLong(file.address())).isZero();
        file.setByte(64, (byte) 1);

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(() -> cache.readLong(file.address() + 64))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.DATA_CORRUPT);
        }
        assertThat(cache.readLong(file.address())).isZero();
    }
}
