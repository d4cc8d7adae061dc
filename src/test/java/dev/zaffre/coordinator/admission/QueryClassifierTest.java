package dev.zaffre.coordinator.admission;

import static dev.zaffre.coordinator.admission.Owners.createMember;
import static dev.zaffre.coordinator.admission.Owners.createOwner;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.SimulatedClock;
import dev.zaffre.coordinator.admission.AdmissionQueue.Permit;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueryClassifierTest {
    private static final int WORKER_COUNT = 300;
    private static final QueryOwner OWNER = createOwner("ann", 0);

    private final AdmissionQueue queue = new AdmissionQueue(new SimulatedClock(), Duration.ofHours(1));
    private final Random random = new Random(1);
    private long nowNanos;
    private final QueryClassifier classifier = new QueryClassifier(() -> nowNanos);

    @ParameterizedTest
    @ValueSource(longs = {30_000, 1_000_000, 8_000_000, 800_000_000})
    void classesHoldAtAnyDataSizeAndBesideFloods(long dailyRowsPerWorker) {
        long dailyRowCount = dailyRowsPerWorker * WORKER_COUNT;
        runDashboardsAndAnalysts(dailyRowCount, () -> {});
        assertClasses(dailyRowCount);

        runDashboardsAndAnalysts(dailyRowCount, () -> submitPlan(10, 90 * dailyRowCount));
        assertClasses(dailyRowCount);

        runDashboardsAndAnalysts(dailyRowCount, () -> {
            for (int index = 0; index < 10; index++) {
                submitPlan(11, 1000).close();
            }
        });
        assertClasses(dailyRowCount);
    }

    @Test
    void aGroupFixesTheClassUnlessTheResultIsLarge() {
        QueryOwner service = createMember("service", "class", "interactive");

        assertThat(isInteractive(service, 1L << 40, 10)).isTrue();
        assertThat(isInteractive(service, 10, 1_000_000)).isFalse();
        assertThat(isInteractive(createMember("job", "class", "batch"), 10, 10)).isFalse();
    }

    @Test
    void statementsThatDifferOnlyInLiteralsAreOneApplication() {
        assertThat(QueryOwner.hashStatement("SELECT a FROM t WHERE b IN (1, 2) AND c = 'x'"))
                .isEqualTo(QueryOwner.hashStatement("SELECT a FROM t WHERE b IN (-3.5) AND c = 'it''s'"))
                .isNotEqualTo(QueryOwner.hashStatement("SELECT a FROM t WHERE b IN (1, 2) AND d = 'x'"));
    }

    /** Runs 80 dashboards and 4 analysts a second for 20 s, and {@code otherLoad} after each dashboard. */
    private void runDashboardsAndAnalysts(long dailyRowCount, Runnable otherLoad) {
        for (int index = 0; index < 1600; index++) {
            nowNanos += 12_500_000;
            submitPlan(index % 4, random.nextInt(1, 8) * dailyRowCount).close();
            if (index % 20 == 0) {
                submitPlan(4 + index % 3, random.nextInt(30, 91) * dailyRowCount)
                        .close();
            }
            otherLoad.run();
        }
    }

    private Permit submitPlan(int application, long rowCount) {
        QueryOwner owner = createOwner("ann", application);
        Permit permit = queue.requestPermit(owner, 1);
        classifier.recordPlan(owner, rowCount, permit);
        return permit;
    }

    private void assertClasses(long dailyRowCount) {
        assertThat(isInteractive(OWNER, 7 * dailyRowCount, 100)).isTrue();
        assertThat(isInteractive(OWNER, 30 * dailyRowCount, 100)).isFalse();
    }

    private boolean isInteractive(QueryOwner owner, long scannedRowCount, long resultRowCount) {
        return classifier
                .classifyPlan(owner, scannedRowCount, resultRowCount, WORKER_COUNT)
                .interactive();
    }
}
