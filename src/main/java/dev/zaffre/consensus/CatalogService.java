package dev.zaffre.consensus;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.common.NodeSettings;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Transport;
import dev.zaffre.transport.TransportSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link CatalogNode} on a thread of its own, with the node's transport and disk. Thread-safe. */
public final class CatalogService implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(CatalogService.class);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

    /** The file of a node's {@link StoredGroup}. */
    public interface GroupFile {
        @Nullable
        StoredGroup readGroup();

        /** Returns the last committed version on a disk of which {@link #readGroup} has found the log to be lost. A recovery may need it. */
        @Nullable
        CatalogVersion findSalvagedVersion();

        /** Call it before the first write. */
        DiskOrigin readDiskOrigin();

        /** Records that the group {@code groupId} names a process that runs on these files, unless an earlier one has. */
        void markAsOriginal(GroupId groupId);

        /** Describes a catalog in an earlier format, which the first group will replace. */
        @Nullable
        LegacyVersion readLegacyVersion();

        /** Replaces the file atomically and durably. */
        void writeGroup(StoredGroup stored) throws IOException;

        /** See {@link Environment#retainFiles}. */
        void retainFiles() throws IOException;
    }

    private final ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("catalog").daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());
    private final PauseDetector pauses = new PauseDetector();
    private final GroupFile file;
    private final CatalogNetwork network;
    private final CatalogNode node;

    /** Registers a handler, so {@code transport} is not started yet. */
    public CatalogService(NodeOptions options, Transport transport, GroupFile file, boolean isCoordinator) {
        this.file = file;
        executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
        network = new CatalogNetwork(
                transport,
                isCoordinator ? options.coordinators() : List.of(),
                options.configuration().get(TransportSettings.LEASE_TIMEOUT));
        Member self = new Member(
                options.nodeId(),
                transport.getSelf().incarnation(),
                isCoordinator,
                options.configuration().get(NodeSettings.RACK));
        Environment environment = new NodeEnvironment();
        node = new CatalogNode(self, environment, file.readGroup(), file.readLegacyVersion(), file.readDiskOrigin());
        CatalogVersion salvaged = file.findSalvagedVersion();
        if (salvaged != null) {
            node.recordCommittedState(node.getCommittedState().withVersion(salvaged));
        }
        network.registerReceiver(node);
        if (isCoordinator) {
            pauses.start();
        }
        node.start();
    }

    public CatalogNode getNode() {
        return node;
    }

    /** Makes a worker exchange heartbeats with {@code coordinator} until the connection closes. */
    public void addCoordinator(Connection coordinator) {
        network.addCoordinator(coordinator);
        node.getEnvironment().execute(node::contactCoordinators);
    }

    /** Returns connections to those of {@code nodeIds} whose addresses are known. */
    public List<Connection> listConnections(Collection<String> nodeIds) {
        return nodeIds.stream()
                .map(network::findConnection)
                .filter(Objects::nonNull)
                .toList();
    }

    @Override
    public void close() {
        pauses.close();
        executor.shutdown();
        var _ = Uninterruptibles.awaitTerminationUninterruptibly(executor, CLOSE_TIMEOUT);
    }

    private final class NodeEnvironment implements Environment {
        private final Random random = new Random();

        @Override
        public long getNanos() {
            return System.nanoTime();
        }

        @Override
        public boolean hasPausedSince(long nanos) {
            return pauses.hasPausedSince(nanos);
        }

        @Override
        public Random getRandom() {
            return random;
        }

        @Override
        public void schedule(Duration delay, Runnable task) {
            var _ = executor.schedule(() -> runTask(task), delay.toNanos(), TimeUnit.NANOSECONDS);
        }

        @Override
        public void sendMessage(String nodeId, Envelope envelope) {
            network.sendMessage(nodeId, envelope, node.listParticipantIds());
        }

        @Override
        public void sendToCoordinators(Envelope envelope) {
            network.sendToCoordinators(envelope, node.listParticipantIds());
        }

        @Override
        public void writeGroup(StoredGroup stored) throws IOException {
            try {
                file.writeGroup(stored);
                if (stored.group().voters().contains(node.getSelf())) {
                    file.markAsOriginal(stored.group().id());
                }
            } catch (UncheckedIOException e) {
                throw e.getCause();
            }
        }

        @Override
        public void retainFiles() throws IOException {
            file.retainFiles();
        }

        private static void runTask(Runnable task) {
            try {
                task.run();
            } catch (RuntimeException | Error e) {
                LOGGER.error("A catalog task failed", e);
            }
        }
    }
}
