package dev.zaffre.table.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.consensus.CatalogVersion.OpenChange;
import dev.zaffre.table.catalog.ReservationQueue.Target;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class ReservationQueueTest {
    private static final long FIRST = 0x100;
    private static final long SECOND = 0x200;
    private static final long WITHOUT_RESERVATION = 0x300;
    private static final Target FILES = new Target("table/t", TableEffect.REPLACEMENT);
    private static final Target APPENDS = new Target("table/t", TableEffect.APPEND);
    private static final Target OTHER_FILES = new Target("table/u", TableEffect.REPLACEMENT);

    @Test
    void aReservationBlocksOnlyItsTableAndEffect() {
        List<OpenChange> queue = List.of(createReservation(FILES, FIRST));

        assertThat(isBlocked(queue, WITHOUT_RESERVATION, FILES)).isTrue();
        assertThat(isBlocked(queue, WITHOUT_RESERVATION, APPENDS)).isFalse();
        assertThat(isBlocked(queue, WITHOUT_RESERVATION, OTHER_FILES)).isFalse();
        assertThat(isBlocked(queue, FIRST, FILES)).isFalse();
    }

    @Test
    void holdersThatReserveTablesInOppositeOrdersDoNotWaitForEachOther() {
        List<OpenChange> queue = List.of(
                createReservation(FILES, FIRST),
                createReservation(OTHER_FILES, SECOND),
                createReservation(FILES, SECOND),
                createReservation(OTHER_FILES, FIRST));

        assertThat(List.of(FILES, OTHER_FILES))
                .noneMatch(target -> isBlocked(queue, FIRST, target))
                .allMatch(target -> isBlocked(queue, SECOND, target));
    }

    private static OpenChange createReservation(Target target, long token) {
        return new OpenChange(ReservationQueue.createId(target, token, 1), "coordinator-0", 1, 1);
    }

    private static boolean isBlocked(List<OpenChange> queue, long token, Target target) {
        return ReservationQueue.isBlocked(queue, token, Set.of(target), _ -> false);
    }
}
