package dev.zaffre.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapMonitorTest {
    private final HeapMonitor monitor = new HeapMonitor(1000);

    @ParameterizedTest
    @CsvSource({
        "an array doubles, 100, 400, 300, 10, true",
        "a slow leak nears the limit, 950, 970, 30, 10, true",
        "the attempt makes only garbage, 600, 610, 5000, 0, false",
        "the heap is full and steady, 950, 950, 300, 0, false",
        "other threads fill the heap, 100, 600, 100, 0, false",
        "other attempts allocate more, 100, 400, 400, 600, false"
    })
    void anAttemptIsNamedOnlyIfItCausesADangerousGrowth(
            String scenario, long firstBytes, long lastBytes, long attemptBytes, long otherBytes, boolean isNamed) {
        assertThat(monitor.addSample(new HeapMonitor.Sample(firstBytes, Map.of())))
                .isEmpty();

        Optional<String> suspect = monitor.addSample(new HeapMonitor.Sample(
                lastBytes, Map.of("attempt", attemptBytes, "second", otherBytes / 2, "third", otherBytes / 2)));

        assertThat(suspect).as(scenario).isEqualTo(isNamed ? Optional.of("attempt") : Optional.empty());
    }
}
