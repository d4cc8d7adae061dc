package dev.zaffre.worker;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.ErrorCode;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LargePlansTest {
    @Test
    void aPlanOfAnySizeRunsAloneAndTheNextWaitsForItsRelease() {
        LargePlans plans = new LargePlans(1 << 20, 4);
        CompletableFuture<Void> release = new CompletableFuture<>();
        plans.reserveHeap(1 << 20, release);

        assertThatThrownBy(() -> plans.reserveHeap(1 << 20, new CompletableFuture<>()))
                .hasFieldOrPropertyWithValue("code", ErrorCode.BUSY);
        release.complete(null);
        assertThatCode(() -> plans.reserveHeap(1 << 20, new CompletableFuture<>()))
                .doesNotThrowAnyException();
    }
}
