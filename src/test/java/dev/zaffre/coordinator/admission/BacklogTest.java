package dev.zaffre.coordinator.admission;

import static dev.zaffre.coordinator.admission.Owners.createOwner;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.SimulatedClock;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BacklogTest {
    private static final QueryOwner ANN = createOwner("ann", 1);

    private final SimulatedClock clock = new SimulatedClock();
    private final Backlog backlog = new Backlog(clock, Duration.ofSeconds(60));

    @Test
    void onlyTheOwnerOfAnOldBacklogIsRefused() {
        List<Backlog.Entry> entries = addQueries(20);
        clock.advanceTime(Duration.ofSeconds(59));
        assertThat(refusesQuery(ANN)).isFalse();

        clock.advanceTime(Duration.ofSeconds(2));
        assertThat(refusesQuery(ANN)).isTrue();
        assertThat(refusesQuery(createOwner("bob", 1))).isFalse();
        assertThat(refusesQuery(createOwner("ann", 2))).isFalse();

        entries.forEach(Backlog.Entry::close);
        assertThat(refusesQuery(ANN)).isFalse();
    }

    @Test
    void aBacklogOfManyUsersAppliesToANewUser() {
        IntStream.range(0, 20).forEach(index -> backlog.addQuery(createOwner("user" + index, 1)));
        clock.advanceTime(Duration.ofSeconds(61));

        assertThat(refusesQuery(ANN)).isTrue();
    }

    @Test
    void aGrowingBacklogIsExpectedToDelayANewQueryLongerThanTheOldestOne() {
        addQueries(200).stream().limit(45).forEach(entry -> {
            clock.advanceTime(Duration.ofSeconds(1));
            entry.complete();
        });

        assertThat(refusesQuery(ANN)).isTrue();
    }

    @Test
    void oneOldQueryRefusesNoneWhileTheOthersComplete() {
        addQueries(20);
        for (int count = 0; count < 1000; count++) {
            Backlog.Entry entry = backlog.addQuery(ANN);
            clock.advanceTime(Duration.ofMillis(100));
            entry.complete();
        }

        assertThat(refusesQuery(ANN)).isFalse();
    }

    private List<Backlog.Entry> addQueries(int count) {
        return Stream.generate(() -> backlog.addQuery(ANN)).limit(count).toList();
    }

    private boolean refusesQuery(QueryOwner owner) {
        return backlog.refusesQuery(owner);
    }
}
