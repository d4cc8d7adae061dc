package dev.zaffre.lookup;

import static dev.zaffre.lookup.LookupFixture.createExpectedRows;
import static dev.zaffre.lookup.LookupFixture.createKeys;
import static dev.zaffre.lookup.LookupFixture.createWorkload;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Type;
import dev.zaffre.lookup.LookupFixture.Query;
import dev.zaffre.lookup.source.Projection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class KeyPriorityTest {
    private static final Projection PROJECTION = new Projection("profiles", Type.BIGINT, List.of());

    private final KeyDemand.History history = new KeyDemand.History();

    @Test
    void aJoinStartsWithThePriorityThatTheOpenJoinsOfItsApplicationHaveReached() {
        for (int index = 0; index < 3; index++) {
            KeyDemand large = openDemand(1);
            for (int batch = 0; batch < 100; batch++) {
                large.addKeys(4096);
            }
            assertThat(large.getPriority()).isEqualTo(KeyPriority.MEDIUM);
        }

        assertThat(openDemand(1).getPriority()).isEqualTo(KeyPriority.MEDIUM);
        assertThat(openDemand(2).getPriority()).isEqualTo(KeyPriority.INTERACTIVE);
    }

    @Test
    void anApplicationRegainsItsPriorityOnceItsKeysAreCached() {
        openDemand(1).addKeys(1_000_000);
        assertThat(openDemand(1).getPriority()).isEqualTo(KeyPriority.MEDIUM);

        for (int index = 0; index < 6; index++) {
            openDemand(1).close();
        }

        assertThat(openDemand(1).getPriority()).isEqualTo(KeyPriority.INTERACTIVE);
    }

    @Test
    void anAdHocStatementDoesNotLowerThePriorityOfTheNext() {
        openDemand(0).addKeys(1_000_000);

        assertThat(openDemand(0).getPriority()).isEqualTo(KeyPriority.INTERACTIVE);
    }

    @Test
    void aDashboardWithManyKeysDoesNotWaitForTheBacklogOfAnExport() {
        FakeStore store = new FakeStore(1, 100);
        List<Long> dashboardKeys = createKeys(50_000, 50_300);
        try (LookupFixture fixture = new LookupFixture(store, Map.of("lookup.max_in_flight_requests", "1"));
                Query export = fixture.startQuery(4096, createWorkload(1, false));
                Query dashboard = fixture.startQuery(1024, createWorkload(2, true))) {
            for (long key = 0; key < KeyPriority.MAX_INTERACTIVE_KEY_COUNT; key += 1024) {
                dashboard.addKeys(createKeys(key, key + 1024));
                assertThat(dashboard.readRows()).hasSize(1024);
            }
            store.holdRequests();
            export.addKeys(createKeys(100_000, 104_000));
            dashboard.addKeys(dashboardKeys);

            for (int index = 0; index < 6; index++) {
                store.awaitOpenRequests(1).getFirst().answer();
            }

            assertThat(dashboard.readRows()).isEqualTo(createExpectedRows("v1", dashboardKeys));
        }
    }

    private KeyDemand openDemand(int application) {
        return history.openDemand(createWorkload(application, true), PROJECTION);
    }
}
