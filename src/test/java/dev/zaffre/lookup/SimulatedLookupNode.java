package dev.zaffre.lookup;

import com.google.common.collect.Maps;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.EventClock;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.SimulatedClock;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.SimulatedNetwork;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/** One process with a {@link LookupService}, and the clock of all its threads. That has its own origin, and stops running tasks in a pause. */
final class SimulatedLookupNode implements EventClock, AutoCloseable {
    final SimulatedNetwork.Node process;
    final LookupService service;
    final Metrics metrics = new Metrics();

    private final SimulatedClock clock;
    private final long originNanos;
    private final Function<NodeAddress, SimulatedLookupNode> nodesByAddress;
    private final Map<NodeAddress, Connection> connectionsByAddress = new HashMap<>();
    private final MemoryPool cachePool = new MemoryPool("worker.cache_limit", 16 << 20);

    SimulatedLookupNode(
            SimulatedClock clock,
            SimulatedNetwork.Node process,
            Function<NodeAddress, SimulatedLookupNode> nodesByAddress,
            FakeStore store,
            Configuration configuration,
            Random random) {
        this.clock = clock;
        this.process = process;
        this.nodesByAddress = nodesByAddress;
        originNanos = random.nextLong();
        LookupThreads threads = new LookupThreads(
                this, this, this, Maps.toMap(EnumSet.allOf(KeyPriority.class), _ -> this), random, () -> {});
        service = new LookupService(
                store, this::connect, configuration, metrics, cachePool, OwnerLink.MIN_PING_TIMEOUT, _ -> threads);
        service.registerHandlers(process);
    }

    Connection connect(NodeAddress address) {
        return connectionsByAddress.compute(
                address,
                (_, previous) -> previous != null && previous.isOpen()
                        ? previous
                        : process.connect(nodesByAddress.apply(address).process));
    }

    @Override
    public long getNanos() {
        return originNanos + clock.getNanos();
    }

    @Override
    public Runnable schedule(Duration delay, Runnable action) {
        AtomicBoolean isCancelled = new AtomicBoolean();
        process.runAfter(delay, () -> {
            if (!isCancelled.get()) {
                action.run();
            }
        });
        return () -> isCancelled.set(true);
    }

    @Override
    public void runOnTimeout(CompletableFuture<?> future, Duration timeout, Runnable action) {
        Runnable cancellation = schedule(timeout, action);
        var _ = future.whenComplete((_, _) -> cancellation.run());
    }

    /** As a real thread's, the task starts later than its submission. */
    @Override
    public void execute(Runnable task) {
        schedule(Duration.ofNanos(1), task);
    }

    @Override
    public void close() {
        process.kill();
        service.close();
        cachePool.trim();
    }
}
