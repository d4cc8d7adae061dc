package dev.zaffre.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class PortsTest {
    @Test
    void freePortsAreNotChosenTwiceBeforeTheirNodesListen() {
        assertThat(Ports.choosePorts(0, 500)).doesNotContainAnyElementsOf(Ports.choosePorts(0, 500));
    }

    @Test
    void choosesDistinctPorts() {
        assertThat(Ports.choosePorts(0, 20)).hasSize(20).doesNotHaveDuplicates();
    }

    @Test
    void readsTheKernelsEphemeralRange() throws IOException {
        Path file = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
        Range<Integer> range = Ports.readPortRange(file);
        assertThat(Files.readAllLines(file)).containsExactly(range.lowerEndpoint() + "\t" + range.upperEndpoint());
    }

    @Test
    void ordersEphemeralPortsLast() {
        assertThat(Ports.shufflePorts(Range.closed(10_002, 65_534)).limit(3))
                .containsExactlyInAnyOrder(10_000, 10_001, 65_535);
    }

    @Test
    void returnsEphemeralPortsIfThereAreNoOthers() {
        assertThat(Ports.shufflePorts(Range.closed(1_024, 65_535))).hasSize(55_536);
    }
}
