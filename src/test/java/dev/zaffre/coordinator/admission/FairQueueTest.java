package dev.zaffre.coordinator.admission;

import static dev.zaffre.coordinator.admission.Owners.createMember;
import static dev.zaffre.coordinator.admission.Owners.createOwner;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class FairQueueTest {
    private static final int MAX_COST = 10;

    @Property(tries = 50, seed = "1")
    void backloggedUsersAreServedByPriorityHoweverManyApplicationsTheyHave(
            @ForAll @IntRange(min = 1, max = 8) int priority, @ForAll long seed) {
        Random random = new Random(seed);
        FairQueue<Integer> queue = new FairQueue<>();
        QueryOwner member = createMember("ann", "priority", priority);
        for (int index = 0; index < 300; index++) {
            int cost = 1 + random.nextInt(MAX_COST);
            queue.add(cost, member, cost);
            queue.add(-cost, createOwner("bob", random.nextInt(50)), cost);
        }
        double serviceDifference = 0;
        for (int index = 0; index < 300; index++) {
            int signedCost = queue.removeFirst();
            serviceDifference += signedCost > 0 ? (double) signedCost / priority : signedCost;
            assertThat(serviceDifference).isCloseTo(0, within(2.0 * MAX_COST));
        }
    }

    @Example
    void valuesThatAreAddedByAgeOvertakeOnlyThoseOfTheirApplication() {
        FairQueue<String> queue = new FairQueue<>();
        queue.add("other user", createOwner("bob", 0), 1);
        queue.add("other application", createOwner("ann", 1), 1);
        queue.add("same application", createOwner("ann", 0), 1);

        queue.addByAge("old", createOwner("ann", 0), 1, /* startNanos= */ 5);
        queue.addByAge("oldest", createOwner("ann", 0), MAX_COST, /* startNanos= */ -5);

        assertThat(Stream.generate(queue::removeFirst).limit(5))
                .containsExactly("other user", "other application", "oldest", "old", "same application");
    }

    @Property(tries = 50, seed = "1")
    void everyValueThatIsNotWithdrawnIsServedOnce(@ForAll long seed) {
        Random random = new Random(seed);
        FairQueue<Integer> queue = new FairQueue<>();
        List<FairQueue.Entry<Integer>> entries = new ArrayList<>();
        for (int step = 0; step < 200 || !entries.isEmpty(); step++) {
            if (entries.isEmpty() || (step < 200 && random.nextInt(3) > 0)) {
                entries.add(queue.add(
                        step,
                        createOwner("user" + random.nextInt(3), random.nextInt(3)),
                        1 + random.nextInt(MAX_COST)));
            } else if (random.nextBoolean()) {
                queue.remove(entries.remove(random.nextInt(entries.size())));
            } else {
                int value = queue.removeFirst();
                assertThat(entries.removeIf(entry -> entry.value() == value)).isTrue();
            }
            assertThat(queue.isEmpty()).isEqualTo(entries.isEmpty());
        }
    }
}
