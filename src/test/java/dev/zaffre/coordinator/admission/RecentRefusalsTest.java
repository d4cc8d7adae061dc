package dev.zaffre.coordinator.admission;

import static dev.zaffre.coordinator.admission.Owners.createOwner;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.SimulatedClock;
import dev.zaffre.common.ZaffreException;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecentRefusalsTest {
    private static final QueryOwner OWNER = createOwner("ann", 1);

    private final SimulatedClock clock = new SimulatedClock();
    private final RecentRefusals refusals = new RecentRefusals(clock::getNanos);
    private boolean isFull = true;

    @Test
    void aCheckIsRepeatedWhileItRefusesAndHasNotExpired() {
        refuseStatement(OWNER);
        assertThatThrownBy(() -> refusals.repeatCheck(OWNER)).hasMessage("full");

        isFull = false;
        assertThatNoException().isThrownBy(() -> refusals.repeatCheck(OWNER));

        isFull = true;
        clock.advanceTime(RecentRefusals.VALIDITY.plusMillis(1));
        assertThatNoException().isThrownBy(() -> refusals.repeatCheck(OWNER));
    }

    @Test
    void aCheckRefusesNoOtherUserApplicationOrAdHocStatement() {
        refuseStatement(OWNER);
        refuseStatement(createOwner("ann", 0));

        for (QueryOwner other : List.of(createOwner("bob", 1), createOwner("ann", 2), createOwner("ann", 0))) {
            assertThatNoException().isThrownBy(() -> refusals.repeatCheck(other));
        }
    }

    private void refuseStatement(QueryOwner owner) {
        assertThatThrownBy(() -> refusals.runCheck(owner, () -> {
                    if (isFull) {
                        throw new ZaffreException(ErrorCode.BUSY, "full");
                    }
                }))
                .hasMessage("full");
    }
}
