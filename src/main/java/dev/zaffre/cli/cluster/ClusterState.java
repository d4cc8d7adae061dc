package dev.zaffre.cli.cluster;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Json;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The contents of {@code cluster.json}: enough to find, stop and restart each node of a local cluster. */
public record ClusterState(List<NodeEntry> nodes, ClusterOptions options) {
    private static final String FILE_NAME = "cluster.json";

    public static ClusterState read(Path stateDirectory) throws IOException {
        Path file = stateDirectory.resolve(FILE_NAME);
        if (!existsIn(stateDirectory)) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION,
                    "No cluster was started in " + stateDirectory + ": it has no " + FILE_NAME);
        }
        try {
            return Json.TEXT.readValue(file.toFile(), ClusterState.class);
        } catch (JsonProcessingException e) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION, "Cannot parse " + file + ": " + e.getOriginalMessage(), e);
        }
    }

    static boolean existsIn(Path stateDirectory) {
        return Files.exists(stateDirectory.resolve(FILE_NAME));
    }

    void write(Path stateDirectory) throws IOException {
        Path temporaryFile = stateDirectory.resolve(FILE_NAME + ".tmp");
        Json.TEXT.writerWithDefaultPrettyPrinter().writeValue(temporaryFile.toFile(), this);
        Files.move(temporaryFile, stateDirectory.resolve(FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
    }

    public List<NodeEntry> getNodes(Role role) {
        return nodes.stream().filter(node -> node.role() == role).toList();
    }

    public List<URI> getCoordinatorUrls() {
        return getNodes(Role.COORDINATOR).stream().map(NodeEntry::httpUrl).toList();
    }

    public Map<String, URI> getUrlsByNode() {
        return nodes.stream().collect(Collectors.toMap(NodeEntry::id, NodeEntry::httpUrl));
    }

    NodeEntry getNode(String id) {
        return nodes.stream()
                .filter(node -> node.id().equals(id))
                .findFirst()
                .orElseThrow(() -> new ZaffreException(
                        ErrorCode.INVALID_CONFIGURATION,
                        "Unknown node '" + id + "'. Nodes: "
                                + nodes.stream().map(NodeEntry::id).collect(Collectors.joining(", "))));
    }

    /** Returns the cluster with other nodes, and with options whose worker count is theirs. */
    ClusterState withNodes(List<NodeEntry> newNodes) {
        long workerCount =
                newNodes.stream().filter(node -> node.role() == Role.WORKER).count();
        return new ClusterState(newNodes, options.withWorkerCount((int) workerCount));
    }

    ClusterState withNode(NodeEntry replacement) {
        return new ClusterState(
                nodes.stream()
                        .map(node -> node.id().equals(replacement.id()) ? replacement : node)
                        .toList(),
                options);
    }
}
