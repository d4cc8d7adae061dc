package dev.zaffre.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class RollingRestartTest {
    @Test
    void anUpgradeRestartsEveryRoleAndTheWorkersFirst() {
        List<NodeEntry> nodes = Stream.of(Role.values())
                .map(role -> new NodeEntry(
                        role.createId(0), role, 0, URI.create("http://localhost"), null, "", "", "", null))
                .toList();
        ClusterOptions options = new ClusterOptions(
                "", 1, 1, 1, 0, List.of("profile:id"), 1, Map.of(), Map.of(), null, null, "", false, 0);

        assertThat(RollingRestart.groupAllNodes(new ClusterState(nodes, options)).stream()
                        .flatMap(List::stream)
                        .map(NodeEntry::id))
                .containsExactly("worker-0", "coordinator-0", "lookup-simulator-0");
    }
}
