package dev.zaffre.memory;

import static dev.zaffre.testing.QueryRows.assertFailure;

import dev.zaffre.common.ErrorCode;
import org.junit.jupiter.api.Test;

class OperatorHeapTest {
    private static final long HALF_OF_LIMIT = OperatorHeap.LIMIT / 2;

    @Test
    void aQueryWaitsForTheHeapOfOthersAndFailsOnlyForItsOwn() {
        try (MemoryContext first = MemoryPool.UNLIMITED.createContext();
                MemoryContext second = MemoryPool.UNLIMITED.createContext()) {
            MemoryContext operator = first.createChild();
            operator.reserveHeap(HALF_OF_LIMIT);

            assertFailure(ErrorCode.BUSY, () -> second.reserveHeap(HALF_OF_LIMIT));
            assertFailure(
                    ErrorCode.MEMORY_LIMIT_EXCEEDED, () -> first.createChild().reserveHeap(HALF_OF_LIMIT));

            operator.close();
            second.reserveHeap(HALF_OF_LIMIT);
            assertFailure(ErrorCode.BUSY, () -> first.reserveHeap(HALF_OF_LIMIT));
        }
    }
}
