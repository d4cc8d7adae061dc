package dev.zaffre.lookup.redis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import java.util.List;
import org.junit.jupiter.api.Test;

class HashDecoderTest {
    @Test
    void aKeyThatIsNotUtf8KeepsItsBytes() {
        try (MemoryContext memory = MemoryPool.UNLIMITED.createContext()) {
            VectorBuilder keys = new VectorBuilder(Type.VARCHAR, memory);
            JavaValues.append(keys, "café".getBytes(ISO_8859_1));
            RedisTable table = new RedisTable("names", "name", "n:", List.of(), 1);

            HashDecoder decoder = new HashDecoder(table, List.of(), new Batch(1, List.of(keys.build())), memory);

            assertThat(decoder.getRedisKeys()).containsExactly("n:café".getBytes(ISO_8859_1));
        }
    }
}
