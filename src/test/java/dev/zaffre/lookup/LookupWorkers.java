package dev.zaffre.lookup;

import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.lookup.change.FeedId;
import dev.zaffre.lookup.change.Submission;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;

/** The lookup services of several workers, which share a {@link FakeStore} and reach each other through sockets. */
final class LookupWorkers implements AutoCloseable {
    private record Member(Transport transport, LookupFixture fixture) {}

    private final FakeStore store;
    private final Map<String, String> settings;
    private final List<String> workerIds;
    private final List<NodeAddress> coordinators;
    private final Duration minPingTimeout;
    private List<String> racks = List.of();
    private final List<Member> members = new CopyOnWriteArrayList<>();

    /** Worker 0 and 1 follow the store, and the first {@code lookup.owner_count} own the keys. */
    LookupWorkers(FakeStore store, int workerCount, Map<String, String> settings) {
        this(store, workerCount, settings, List.of());
    }

    LookupWorkers(FakeStore store, int workerCount, Map<String, String> settings, List<NodeAddress> coordinators) {
        this(store, workerCount, settings, coordinators, OwnerLink.MIN_PING_TIMEOUT);
    }

    LookupWorkers(
            FakeStore store,
            int workerCount,
            Map<String, String> settings,
            List<NodeAddress> coordinators,
            Duration minPingTimeout) {
        this.minPingTimeout = minPingTimeout;
        this.coordinators = coordinators;
        this.store = store;
        this.settings = settings;
        workerIds = IntStream.range(0, workerCount)
                .mapToObj(index -> "worker-" + index)
                .sorted(Comparator.comparingLong(Hashing::hashText))
                .toList();
        workerIds.forEach(id -> members.add(startMember(id)));
        announceMembers();
    }

    LookupFixture getWorker(int workerIndex) {
        return members.get(workerIndex).fixture();
    }

    NodeAddress getAddress(int workerIndex) {
        return members.get(workerIndex).transport().getAddress();
    }

    /** Sends a coordinator's message to each coordinator, or without any to worker 0, from the last worker. */
    void prefetchBarrier(Type keyType, Submission submission, boolean isPushed) {
        for (NodeAddress address : coordinators.isEmpty() ? List.of(getAddress(0)) : coordinators) {
            members.getLast()
                    .transport()
                    .connect(address)
                    .send(
                            BarrierPrefetcher.PREFETCH_BARRIER,
                            new BarrierPrefetcher.Prefetch(new FeedId("profiles", keyType), submission, isPushed));
        }
    }

    /** Makes the workers reach another node in place of one of them. */
    void replaceAddress(int workerIndex, NodeAddress address) {
        List<NodeAddress> addresses = new ArrayList<>(listAddresses());
        addresses.set(workerIndex, address);
        announceMembers(addresses);
    }

    void setRacks(List<String> workerRacks) {
        racks = workerRacks;
        announceMembers();
    }

    /** Closes the sockets of a worker, without telling the others. */
    void disconnectWorker(int workerIndex) {
        members.get(workerIndex).transport().close();
    }

    /** Blocks the network threads of a worker until {@code resumption} completes. */
    void pauseWorker(int workerIndex, CompletableFuture<?> resumption) {
        members.get(workerIndex).transport().getScheduler().execute(resumption::join);
    }

    void restartWorker(int workerIndex) {
        disconnectWorker(workerIndex);
        Member previous = members.set(workerIndex, startMember(workerIds.get(workerIndex)));
        announceMembers();
        previous.fixture().service.close();
    }

    @Override
    public void close() {
        members.forEach(member -> member.transport().close());
        members.forEach(member -> member.fixture().service.close());
    }

    private Member startMember(String workerId) {
        Transport transport =
                new Transport(TestNodes.createOptions(workerId, Map.of("transport.threads", "1")), new Metrics());
        LookupFixture fixture = new LookupFixture(store, settings, transport, minPingTimeout);
        fixture.service.setCoordinators(coordinators);
        transport.start();
        return new Member(transport, fixture);
    }

    private List<NodeAddress> listAddresses() {
        return members.stream().map(member -> member.transport().getAddress()).toList();
    }

    private void announceMembers() {
        announceMembers(listAddresses());
    }

    private void announceMembers(List<NodeAddress> addresses) {
        for (int index = 0; index < members.size(); index++) {
            LookupService service = getWorker(index).service;
            service.setTopology(service.createTopology(workerIds, addresses, racks, index));
        }
    }
}
