package dev.zaffre.memory;

import static dev.zaffre.memory.MemoryArbiterTest.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.ErrorCode;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class SpillSpaceTest {
    private final SpillSpace space = new SpillSpace(Path.of("."), "execution.spill_limit", 1_000);

    @Test
    void onlyAQueryThatAloneExceedsTheLimitFailsForGood() {
        SpillSpace.Account first = space.createAccount("user");
        first.reserveBytes(600);
        assertFailure(() -> space.createAccount("user").reserveBytes(500), ErrorCode.BUSY, "execution.spill_limit");
        assertFailure(() -> first.reserveBytes(500), ErrorCode.MEMORY_LIMIT_EXCEEDED, "execution.spill_limit");
        first.releaseBytes(600);
        assertThat(space.getUsedBytes()).isZero();
    }

    @Test
    void oneUserCannotTakeAllTheSpace() {
        space.createAccount("heavy").reserveBytes(900);
        assertFailure(() -> space.createAccount("heavy").reserveBytes(50), ErrorCode.BUSY, "execution.spill_limit");
        SpillSpace.Account light = space.createAccount("light");
        assertThat(light.hasRoomFor(50)).isFalse();
        light.reserveBytes(50);
        assertThat(space.getUsedBytes()).isEqualTo(950);
    }
}
