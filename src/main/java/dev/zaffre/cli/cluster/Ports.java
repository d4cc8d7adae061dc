package dev.zaffre.cli.cluster;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Chooses the loopback ports of a local cluster. */
final class Ports {
    private static final int LAST_PORT = 65_535;
    private static final int FIRST_RANDOM_PORT = 10_000;
    /** Outgoing connections use the ports from here on, and could take the port of a node that is down. */
    private static final int FIRST_EPHEMERAL_PORT = 32_768;

    private Ports() {}

    /** Returns {@code count} consecutive ports from {@code firstPort}, or any free ports if that is 0. */
    static List<Integer> choosePorts(int firstPort, int count) {
        if (firstPort == 0) {
            return chooseAdditionalPorts(0, Set.of(), count);
        }
        if (firstPort + count - 1 > LAST_PORT) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION,
                    "The cluster needs " + count + " ports, but fewer follow port " + firstPort);
        }
        List<Integer> ports =
                IntStream.range(firstPort, firstPort + count).boxed().toList();
        ports.forEach(Ports::requireFree);
        return ports;
    }

    /** Returns {@code count} free ports that are not among {@code reservedPorts}, which belong to nodes that may be down. */
    static List<Integer> chooseAdditionalPorts(int firstPort, Set<Integer> reservedPorts, int count) {
        IntStream candidates = firstPort == 0
                ? ThreadLocalRandom.current()
                        .ints(FIRST_RANDOM_PORT, FIRST_EPHEMERAL_PORT)
                        .distinct()
                : IntStream.rangeClosed(firstPort, LAST_PORT);
        List<Integer> ports = candidates
                .filter(port -> !reservedPorts.contains(port) && isFree(port))
                .limit(count)
                .boxed()
                .toList();
        if (ports.size() < count) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION, "Fewer than " + count + " free ports follow port " + firstPort);
        }
        return ports;
    }

    /** Another program on a node's port could answer the health check in its place, so this is checked up front. */
    static void requireFree(int port) {
        if (!isFree(port)) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION,
                    "Port " + port
                            + " is not available. Stop the program that uses it, or start the cluster with another --port (0 picks free ports).");
        }
    }

    private static boolean isFree(int port) {
        try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return socket.isBound();
        } catch (IOException _) {
            return false;
        }
    }
}
