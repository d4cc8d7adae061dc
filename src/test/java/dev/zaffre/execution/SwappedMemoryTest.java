package dev.zaffre.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.memory.QueryMemory;
import dev.zaffre.testing.OperatorHarness;
import dev.zaffre.testing.Polling;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SwappedMemoryTest {
    /** More than one chunk. */
    private static final int WORD_COUNT = 3 << 20;

    @Test
    void blocksAreFreedAndReturnToTheirAddresses(@TempDir Path directory) {
        try (OperatorHarness harness = new OperatorHarness(64, 1L << 30, directory)) {
            OperatorContext context = new OperatorContext(harness.getFragment());
            Buffer words = context.getMemory().createChild().allocate((long) Long.BYTES * WORD_COUNT);
            LongStream.range(0, WORD_COUNT).forEach(index -> words.setLong(index, ~index));
            long usedBytes = context.getMemory().getUsedBytes();
            SwappedMemory swap = new SwappedMemory(context);

            Polling.waitUntil(
                    "the blocks are freed",
                    () -> swap.continueTransfer(/* isNeeded= */ false) != null
                            && context.getMemory().getUsedBytes() == 0);
            assertThat(words.getLong(WORD_COUNT / 2)).isZero();
            Polling.waitUntil("the blocks are resident", () -> swap.continueTransfer(/* isNeeded= */ true) == null);

            assertThat(context.getMemory().getUsedBytes()).isEqualTo(usedBytes);
            assertThat(LongStream.range(0, WORD_COUNT).allMatch(index -> words.getLong(index) == ~index))
                    .isTrue();
        }
    }

    @Test
    void blocksWaitForMemoryThatAnotherQueryHasTaken(@TempDir Path directory) {
        MemoryPool pool = new MemoryPool("worker.memory_limit", 48 << 20);
        FragmentContext fragment = OperatorHarness.createFragment(pool, 64, new CpuAccount(), Runnable::run, directory);
        try (QueryMemory query = fragment.queryMemory()) {
            assertThat(query.tryMarkDelivering()).isTrue();
            OperatorContext context = new OperatorContext(fragment);
            Buffer block = context.getMemory().allocate(32 << 20);
            block.setLong(WORD_COUNT, 7);
            SwappedMemory swap = new SwappedMemory(context);
            Polling.waitUntil(
                    "the block is freed",
                    () -> swap.continueTransfer(/* isNeeded= */ false) != null && pool.getUsedBytes() == 0);

            try (MemoryContext other = pool.createContext()) {
                var _ = other.allocate(32 << 20);
                assertThat(swap.continueTransfer(/* isNeeded= */ true)).isNotNull();
                assertThat(context.getMemory().getUsedBytes()).isZero();
            }

            Polling.waitUntil("the block is resident", () -> swap.continueTransfer(/* isNeeded= */ true) == null);
            assertThat(block.getLong(WORD_COUNT)).isEqualTo(7);
        }
    }
}
