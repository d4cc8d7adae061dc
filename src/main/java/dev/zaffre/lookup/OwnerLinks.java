package dev.zaffre.lookup;

import dev.zaffre.common.EventClock;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.transport.Connection;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;

/** A worker's current topology, and its links to the owners. Thread-safe. */
final class OwnerLinks {
    /** An owner's silence is due to overload if this many in other racks are late too. */
    private static final int MIN_OVERLOADED_OWNER_COUNT = 2;

    private final Function<NodeAddress, Connection> connections;
    private final EventClock clock;
    private final Duration minPingTimeout;
    private final LongAdder fallbackKeyCount;
    private final LongAdder copiedKeyCount;
    private final Map<NodeAddress, OwnerLink> linksByAddress = new ConcurrentHashMap<>();
    private volatile PeerTopology topology = PeerTopology.ALONE;

    OwnerLinks(
            Function<NodeAddress, Connection> connections, EventClock clock, Metrics metrics, Duration minPingTimeout) {
        this.minPingTimeout = minPingTimeout;
        this.connections = connections;
        this.clock = clock;
        copiedKeyCount =
                metrics.registerCounter("zaffre_lookup_copied_keys_total", "Keys received in bulk from other workers.");
        fallbackKeyCount = metrics.registerCounter(
                "zaffre_lookup_fallback_keys_total", "Keys requested from the store after their owner had failed.");
    }

    PeerTopology getTopology() {
        return topology;
    }

    void setTopology(PeerTopology newTopology) {
        topology = newTopology;
    }

    OwnerLink getLink(NodeAddress address) {
        return linksByAddress.computeIfAbsent(
                address,
                _ -> new OwnerLink(
                        () -> connections.apply(address), clock, () -> isOverloaded(address), minPingTimeout));
    }

    Connection connect(NodeAddress address) {
        return connections.apply(address);
    }

    void countCopiedKeys(int keyCount) {
        copiedKeyCount.add(keyCount);
    }

    void countFallbackKeys(int keyCount) {
        fallbackKeyCount.add(keyCount);
    }

    private boolean isOverloaded(NodeAddress silentAddress) {
        return linksByAddress.entrySet().stream()
                        .filter(entry ->
                                entry.getValue().isPinging() && !topology.hasSameRack(silentAddress, entry.getKey()))
                        .count()
                >= MIN_OVERLOADED_OWNER_COUNT;
    }
}
