package dev.zaffre.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.lookup.table.PackedKeys;
import dev.zaffre.lookup.table.RowHeader;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeyLogTest {
    private final AtomicLong nowNanos = new AtomicLong();
    private final KeyLog log = new KeyLog(nowNanos::get);

    @Test
    void retainsTheLatestKeysAndFewOfTheOldOnes() {
        appendKeys(KeyLog.MAX_RETAINED_KEY_COUNT + 100_000);
        long logCount = log.openLog();

        List<Long> keys = new ArrayList<>();
        log.readKeys(200_000, 200_002, keys::add);
        assertThat(keys).containsExactly(200_000L, 200_001L);
        assertThat(log.hasKeys(7)).isFalse();

        nowNanos.addAndGet(TimeUnit.MINUTES.toNanos(1));
        assertThat(log.openLog()).isEqualTo(logCount);
        assertThat(log.hasKeys(logCount - 100_000)).isTrue();
        assertThat(log.hasKeys(200_000)).isFalse();
    }

    private void appendKeys(int keyCount) {
        MemoryPool pool = new MemoryPool("limit", 1L << 30);
        try (MemoryContext memory = pool.createContext()) {
            VectorBuilder builder = new VectorBuilder(Type.BIGINT, memory);
            LongStream.range(0, keyCount).forEach(builder::appendLong);
            PackedKeys keys = new PackedKeys();
            keys.loadKeys(builder.build(), keyCount);
            long[] entries = new long[keyCount];
            Arrays.fill(entries, RowHeader.FOUND);
            log.appendKeys(keys, new long[keyCount], entries, keyCount);
        }
        pool.trim();
    }
}
