package dev.zaffre.cli.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.net.PercentEscaper;
import dev.zaffre.common.NodeAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node in {@code cluster.json}.
 *
 * @param pid that of its last process, or 0 before the first
 * @param flightUrl present for a coordinator
 * @param caFile present if the node uses TLS
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record NodeEntry(
        String id,
        Role role,
        long pid,
        URI httpUrl,
        @Nullable URI flightUrl,
        String directory,
        String rpcAddress,
        String logFile,
        @Nullable String caFile) {

    /** Returns a URI for psql if this is a coordinator, which serves the PostgreSQL protocol on its HTTP port. */
    @JsonProperty(value = "postgres_url", access = JsonProperty.Access.READ_ONLY)
    public @Nullable URI getPostgresUrl() {
        String tlsOptions = caFile == null
                ? ""
                : "?sslmode=verify-full&sslrootcert="
                        + new PercentEscaper("/._-", /* plusForSpace= */ false).escape(caFile);
        return role == Role.COORDINATOR
                ? URI.create("postgresql://zaffre@" + httpUrl.getAuthority() + "/zaffre" + tlsOptions)
                : null;
    }

    NodeEntry withPid(long newPid) {
        return new NodeEntry(id, role, newPid, httpUrl, flightUrl, directory, rpcAddress, logFile, caFile);
    }

    NodeEntry withStateDirectory(Path stateDirectory) {
        return new NodeEntry(
                id,
                role,
                pid,
                httpUrl,
                flightUrl,
                stateDirectory.resolve("nodes", id).toString(),
                rpcAddress,
                stateDirectory.resolve("logs", id + ".log").toString(),
                caFile);
    }

    List<Integer> listPorts() {
        return flightUrl == null
                ? List.of(httpUrl.getPort(), getRpcPort())
                : List.of(httpUrl.getPort(), getRpcPort(), flightUrl.getPort());
    }

    int getRpcPort() {
        return NodeAddress.parse(rpcAddress).port();
    }
}
