package dev.zaffre.memory;

import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.ZaffreException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class MemoryContextTest {
    private final MemoryPool pool = new MemoryPool("worker.memory_limit", 64 << 20);
    private final MemoryContext query = pool.createContext();

    @AfterEach
    void closingTheQueryFreesEverything() {
        query.close();
        assertThat(pool.getUsedBytes()).isZero();
        pool.trim();
    }

    @Test
    void childAllocationsAreAccountedToTheQuery() {
        MemoryContext operator = query.createChild();
        Buffer buffer = operator.allocate(1_000);
        operator.createChild().addExternalBytes(5_000);
        assertThat(query.getUsedBytes()).isGreaterThanOrEqualTo(6_000);

        operator.free(buffer);
        assertThat(pool.getUsedBytes()).isEqualTo(5_000);
    }

    @Test
    void accountingAfterCloseIsIgnored() {
        query.close();
        query.addExternalBytes(100);
        assertThat(pool.getUsedBytes()).isZero();
    }

    @Test
    void aContextOutsideAQueryFailsOnlyIfItAloneExceedsTheLimit() {
        try (MemoryContext other = pool.createContext()) {
            other.allocate(56 << 20);
            query.allocate(40 << 20);
            assertThatThrownBy(() -> query.createChild().allocate(40 << 20))
                    .isInstanceOf(ZaffreException.class)
                    .hasMessageContaining("worker.memory_limit allows 64.0MB");
        }
    }

    @Test
    void largeStateMustSpillWhileSmallStateMayGrow() {
        query.createChild().allocate(40 << 20);
        MemoryContext operator = query.createChild();
        assertThat(operator.canGrow(8 << 20)).isFalse();
        assertThat(operator.canGrow(512 << 10)).isTrue();
    }

    @Test
    void aFreedBlockIsReusedAndAnIdleOneReturnsToTheSystem() {
        Buffer buffer = query.allocate(1 << 20);
        query.free(buffer);
        assertThat(pool.getRetainedBytes()).isGreaterThanOrEqualTo(1 << 20);
        assertThat(query.allocate(1 << 20).address()).isEqualTo(buffer.address());

        MemoryPool expiringPool = new MemoryPool("test", 64 << 20, Duration.ofMillis(20));
        for (int round = 0; round < 2; round++) {
            try (MemoryContext memory = expiringPool.createContext()) {
                List.of(100, 100, 4 << 20).forEach(memory::allocate);
            }
            waitUntil("no block is retained", () -> expiringPool.getRetainedBytes() == 0);
        }
    }

    @Test
    void growingKeepsTheContent() {
        Buffer buffer = query.allocate(16);
        buffer.setLong(1, 42);
        assertThat(query.grow(buffer, 4 << 20).getLong(1)).isEqualTo(42);
    }

    @Test
    void accessPastTheEndAndDoubleFreeAreRefused() {
        Buffer buffer = query.allocate(15);
        assertThatThrownBy(() -> buffer.getLong(1)).isInstanceOf(IndexOutOfBoundsException.class);
        query.free(buffer);
        assertThatThrownBy(() -> query.free(buffer)).isInstanceOf(IllegalArgumentException.class);
    }
}
