package dev.zaffre.testing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.execution.OperatorContext;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OperatorHarnessTest {
    @Test
    void closeFreesNoMemoryDuringIo() {
        CompletableFuture<Long> usedBytes;
        try (OperatorHarness harness = new OperatorHarness(1)) {
            OperatorContext context = new OperatorContext(harness.getFragment());
            context.getMemory().allocate(Long.BYTES);
            usedBytes = context.runIo(() -> {
                Thread.sleep(100);
                return context.getMemory().getUsedBytes();
            });
        }

        assertThat(usedBytes.join()).isPositive();
    }
}
