package dev.zaffre.cli.cluster;

import dev.zaffre.common.NodeAddress;
import java.net.URI;
import java.util.List;

/** A node in {@code cluster.json}. Its {@code pid} is that of its last process, or 0 before the first. */
public record NodeEntry(
        String id, Role role, long pid, URI httpUrl, String directory, String rpcAddress, String logFile) {

    NodeEntry withPid(long newPid) {
        return new NodeEntry(id, role, newPid, httpUrl, directory, rpcAddress, logFile);
    }

    List<Integer> listPorts() {
        return List.of(httpUrl.getPort(), getRpcPort());
    }

    int getRpcPort() {
        return NodeAddress.parse(rpcAddress).port();
    }
}
