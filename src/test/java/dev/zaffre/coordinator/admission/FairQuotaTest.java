package dev.zaffre.coordinator.admission;

import static dev.zaffre.coordinator.admission.Owners.createMember;
import static dev.zaffre.coordinator.admission.Owners.createOwner;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.zaffre.coordinator.admission.FairQuota.Reservation;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class FairQuotaTest {
    @Property(tries = 30, seed = "1")
    void noOwnerOrClassExhaustsTheCapacity(@ForAll @IntRange(min = 200, max = 10_000) int capacity) {
        FairQuota quota = new FairQuota(capacity);

        assertThat(reserveAll(quota, createOwner("ann", 1), false)).isGreaterThan(capacity * 7L / 10);
        assertThat(reserveAll(quota, createOwner("ann", 2), false)).isPositive();
        assertThat(reserveAll(quota, createOwner("bob", 1), false)).isPositive();
        assertThat(reserveAll(quota, createOwner("ann", 1), true)).isGreaterThan(capacity / 13L);
        assertThat(quota.getReservedAmount()).isLessThanOrEqualTo(capacity);
    }

    @Property(tries = 10, seed = "1")
    void sharesConvergeToThePrioritiesAsUnitsAreReleased(
            @ForAll @IntRange(min = 1, max = 4) int priority, @ForAll long seed) {
        FairQuota quota = new FairQuota(10_000);
        Reservation[] reservations = {
            quota.openReservation(createOwner("ann", 0), true),
            quota.openReservation(createMember("bob", "priority", priority), true)
        };
        int[] amounts = new int[2];
        Random random = new Random(seed);
        for (int step = 0; step < 30_000; step++) {
            for (int user = 0; user < 2; user++) {
                while (reservations[user].tryResize(amounts[user] + 1L)) {
                    amounts[user]++;
                }
            }
            int releasingUser = random.nextInt(amounts[0] + amounts[1]) < amounts[0] ? 0 : 1;
            reservations[releasingUser].tryResize(--amounts[releasingUser]);
        }
        assertThat(amounts[1]).isCloseTo(priority * amounts[0], withinPercentage(5));
    }

    private static long reserveAll(FairQuota quota, QueryOwner owner, boolean isInteractive) {
        long amount = 0;
        while (quota.openReservation(owner, isInteractive).tryResize(1)) {
            amount++;
        }
        return amount;
    }
}
