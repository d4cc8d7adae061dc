package dev.zaffre.cli.cluster;

import com.google.common.collect.Range;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.Scanner;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Chooses the loopback ports of a local cluster. */
final class Ports {
    private static final int LAST_PORT = 65_535;
    private static final int FIRST_RANDOM_PORT = 10_000;
    private static final Path EPHEMERAL_RANGE_FILE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");

    /** Open until this process ends, by when its nodes listen. */
    private static final Queue<DatagramSocket> CLAIMS = new ConcurrentLinkedQueue<>();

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
                ? shufflePorts(readPortRange(EPHEMERAL_RANGE_FILE))
                : IntStream.rangeClosed(firstPort, LAST_PORT);
        List<Integer> ports = candidates
                .filter(port -> !reservedPorts.contains(port) && isFree(port) && (firstPort != 0 || tryClaim(port)))
                .limit(count)
                .boxed()
                .toList();
        if (ports.size() < count) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION, "Fewer than " + count + " free ports follow port " + firstPort);
        }
        return ports;
    }

    /**
     * Returns the ports in random order, with {@code ephemeralPorts} last: an outgoing connection could take one of
     * those while its node is down.
     */
    static IntStream shufflePorts(Range<Integer> ephemeralPorts) {
        int[] ports = IntStream.rangeClosed(FIRST_RANDOM_PORT, LAST_PORT).toArray();
        IntArrays.shuffle(ports, ThreadLocalRandom.current());
        return IntStream.concat(
                IntStream.of(ports).filter(port -> !ephemeralPorts.contains(port)),
                IntStream.of(ports).filter(ephemeralPorts::contains));
    }

    static Range<Integer> readPortRange(Path file) {
        try (Scanner scanner = new Scanner(file, StandardCharsets.US_ASCII)) {
            return Range.closed(scanner.nextInt(), scanner.nextInt());
        } catch (IOException e) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION,
                    "Cannot read the ephemeral port range from " + file
                            + ". Start the cluster with a --port other than 0.",
                    e);
        }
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

    /** Binds the UDP port of that number, so that a concurrent command does not choose it before its node has started. */
    private static boolean tryClaim(int port) {
        try {
            return CLAIMS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
        } catch (IOException _) {
            return false;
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
