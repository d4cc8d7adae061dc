package dev.zaffre.execution;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AllocationMeterTest {
    private static final int ARRAY_SIZE = 16 << 20;

    @Test
    void aSliceIsAttributedWhileItRunsAndOnlyOnce() {
        AllocationMeter meter = new AllocationMeter();
        AllocationMeter.ThreadMeter thread = meter.addThread();
        List<byte[]> arrays = new ArrayList<>(List.of(new byte[ARRAY_SIZE]));

        assertThat(meter.drainAllocations()).isEmpty();
        thread.beginSlice("first");
        arrays.add(new byte[ARRAY_SIZE]);
        Map<String, Long> whileRunning = meter.drainAllocations();
        thread.endSlice();
        thread.beginSlice("second");
        arrays.add(new byte[ARRAY_SIZE]);
        thread.endSlice();
        Map<String, Long> afterwards = meter.drainAllocations();

        assertThat(whileRunning.get("first") / ARRAY_SIZE).isOne();
        assertThat(afterwards.getOrDefault("first", 0L) / ARRAY_SIZE).isZero();
        assertThat(afterwards.get("second") / ARRAY_SIZE).isOne();
        assertThat(arrays).hasSize(3);
    }
}
