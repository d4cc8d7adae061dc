package dev.zaffre.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.transport.Incarnations;
import io.microraft.exception.RaftStoreException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Catalog nodes on one thread, with a simulated clock, network and disks. A seed determines every step. */
final class SimulatedCluster {
    private record Event(long nanos, long order, Runnable action) {}

    private final Random random;
    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::nanos).thenComparingLong(Event::order));
    private final Map<String, Machine> machinesById = new TreeMap<>();
    private final Set<List<String>> blockedLinks = new HashSet<>();
    private final List<Runnable> blockedDeliveries = new ArrayList<>();
    private long nowNanos;
    private long eventCount;
    private double messageFaultRate;
    private Consumer<Envelope> messageListener = _ -> {};

    /** Starts the nodes, and founds the cluster. Worker {@code i} is in rack {@code i % rackCount}. */
    SimulatedCluster(long seed, int coordinatorCount, int workerCount, int rackCount) {
        random = new Random(seed);
        for (int index = 0; index < coordinatorCount + workerCount; index++) {
            int workerIndex = index - coordinatorCount;
            Machine machine = workerIndex < 0
                    ? new Machine("coordinator-" + index, "")
                    : new Machine("worker-" + workerIndex, rackCount == 0 ? "" : "rack-" + workerIndex % rackCount);
            machinesById.put(machine.id, machine);
        }
        listMachines().forEach(Machine::start);
        runFor(Duration.ofSeconds(1));
        CatalogClient founder = getMachine("coordinator-0").getClient();
        var _ = founder.foundCluster(
                VoterGroup.createFirst(1, VoterSelector.selectVoters(founder.listVoterCandidates())));
        runFor(Duration.ofSeconds(3));
    }

    /** Creates another cluster of stopped machines that have copies of the disks of {@code original}. */
    SimulatedCluster(SimulatedCluster original) {
        random = new Random(original.random.nextLong());
        nowNanos = original.nowNanos;
        for (Machine source : original.listMachines()) {
            Machine machine = new Machine(source.id, source.rack);
            machine.disk = source.disk;
            machinesById.put(machine.id, machine);
        }
    }

    void restartMachines() {
        listMachines().stream().filter(Machine::isRunning).forEach(Machine::kill);
        listMachines().forEach(Machine::start);
    }

    Machine getMachine(String id) {
        return machinesById.get(id);
    }

    List<Machine> listMachines() {
        return List.copyOf(machinesById.values());
    }

    List<Machine> listCoordinators() {
        return listMachines().stream().filter(Machine::isCoordinator).toList();
    }

    /** Sets the share of the messages that are lost, which is also that of those that are delayed by up to 5 s. */
    void setMessageFaultRate(double rate) {
        messageFaultRate = rate;
    }

    void setMessageListener(Consumer<Envelope> listener) {
        messageListener = listener;
    }

    /** Holds back the messages from {@code sender} to {@code recipient}, as TCP does, until {@link #healNetwork}. */
    void blockLink(Machine sender, Machine recipient) {
        blockedLinks.add(List.of(sender.id, recipient.id));
    }

    void partitionNetwork(List<Machine> side) {
        for (Machine inside : side) {
            listMachines().stream().filter(machine -> !side.contains(machine)).forEach(outside -> {
                blockLink(inside, outside);
                blockLink(outside, inside);
            });
        }
    }

    /** Loses the messages that are held back, as a connection that is reset does. */
    void dropBlockedMessages() {
        blockedDeliveries.clear();
    }

    void healNetwork() {
        blockedLinks.clear();
        blockedDeliveries.forEach(delivery -> addEvent(random.nextLong(50_000_000), delivery));
        blockedDeliveries.clear();
    }

    void runFor(Duration duration) {
        var _ = runUntil(duration, () -> false);
    }

    /** Evaluates {@code condition} after every event, and returns whether it held within {@code timeout}. */
    boolean runUntil(Duration timeout, BooleanSupplier condition) {
        long endNanos = nowNanos + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (events.isEmpty() || events.peek().nanos() > endNanos) {
                nowNanos = endNanos;
                return false;
            }
            Event event = events.remove();
            nowNanos = event.nanos();
            event.action().run();
        }
        return true;
    }

    private void addEvent(long delayNanos, Runnable action) {
        events.add(new Event(nowNanos + delayNanos, eventCount++, action));
    }

    private void transmitMessage(Machine recipient, Envelope envelope) {
        messageListener.accept(envelope);
        if (random.nextDouble() < messageFaultRate) {
            return;
        }
        Runnable delivery = () -> {
            NodeProcess process = recipient.process;
            process.execute(() -> process.node.receiveMessage(envelope));
        };
        if (blockedLinks.contains(List.of(envelope.sender().id(), recipient.id))) {
            blockedDeliveries.add(delivery);
        } else {
            addEvent(
                    random.nextLong(100_000, random.nextDouble() < messageFaultRate ? 5_000_000_000L : 3_000_000),
                    delivery);
        }
    }

    /** A node's disk, and its latest process. */
    final class Machine {
        final String id;
        final String rack;
        StoredGroup disk;
        DiskOrigin diskOrigin = DiskOrigin.UNKNOWN;
        boolean isDiskFull;
        Duration writeDuration = Duration.ZERO;
        boolean isDrained;
        boolean hasRetainedFiles;
        boolean canApplyVersions = true;
        private NodeProcess process;

        private Machine(String id, String rack) {
            this.id = id;
            this.rack = rack;
        }

        boolean isCoordinator() {
            return id.startsWith("coordinator");
        }

        boolean isRunning() {
            return process != null && !process.isKilled;
        }

        CatalogNode getNode() {
            return process.node;
        }

        CatalogClient getClient() {
            return process.client;
        }

        /** Returns the version that a statement would use now, if the coordinator would accept one. */
        Optional<CatalogVersion> readVersion() {
            return isRunning() && process.client.hasLease() ? Optional.of(process.appliedVersion) : Optional.empty();
        }

        void start() {
            if (!isRunning()) {
                process = new NodeProcess(this);
            }
        }

        @Override
        public String toString() {
            return disk == null
                    ? id
                    : "%n%s in group %d.%d of %s, %s a log, at revision %d"
                            .formatted(
                                    id,
                                    disk.group().id().epoch(),
                                    disk.group().id().index(),
                                    disk.group().listVoterIds(),
                                    disk.log() == null ? "without" : "with",
                                    disk.computeLastVersion().revision().number());
        }

        void kill() {
            process.isKilled = true;
        }

        void restart(StoredGroup newDisk) {
            if (isRunning()) {
                kill();
            }
            disk = newDisk;
            start();
        }

        void pause() {
            if (!process.isPaused) {
                process.pauseStartNanos = process.getNanos();
            }
            process.isPaused = true;
        }

        void resume() {
            if (process.isInLongPause()) {
                process.pauseEndNanos = process.getNanos();
            }
            process.isPaused = false;
            process.deferredTasks.forEach(process::execute);
            process.deferredTasks.clear();
        }
    }

    private final class NodeProcess implements Environment, CatalogClient.VersionListener {
        private final Machine machine;
        private final double clockRate = random.nextDouble(0.992, 1.008);
        private final long clockOffset = random.nextLong() / 4;
        private final List<Runnable> deferredTasks = new ArrayList<>();
        private final CatalogNode node;
        private final CatalogClient client;
        private CatalogVersion appliedVersion = CatalogVersion.EMPTY;
        private int discardCount;
        private long writeEndNanos;
        private long pauseStartNanos;
        private long pauseEndNanos = clockOffset;
        private boolean isPaused;
        private boolean isKilled;

        NodeProcess(Machine machine) {
            this.machine = machine;
            node = new CatalogNode(
                    new Member(
                            machine.id,
                            Incarnations.createIncarnation(nowNanos / 1_000_000, random.nextLong()),
                            machine.isCoordinator(),
                            machine.rack),
                    this,
                    machine.disk,
                    null,
                    machine.diskOrigin);
            client = new CatalogClient(
                    node,
                    this,
                    id -> getMachine(id).isDrained,
                    listCoordinators().size() == 1);
            node.start();
            if (machine.isCoordinator()) {
                client.start();
            }
        }

        @Override
        public void discardVersions() {
            appliedVersion = CatalogVersion.EMPTY;
            discardCount++;
        }

        @Override
        public void retainFiles() {
            machine.hasRetainedFiles = true;
        }

        @Override
        public CompletableFuture<?> applyVersion(long historyId, CatalogVersion version) {
            int expectedDiscardCount = discardCount;
            if (!machine.canApplyVersions && version.generation() > appliedVersion.generation()) {
                return CompletableFuture.failedFuture(new IOException("No node has the manifest"));
            }
            CompletableFuture<CatalogVersion> result = new CompletableFuture<>();
            schedule(Duration.ofMillis(random.nextInt(20)), () -> {
                if (discardCount == expectedDiscardCount && version.generation() > appliedVersion.generation()) {
                    appliedVersion = version;
                }
                result.complete(version);
            });
            return result;
        }

        @Override
        public long getNanos() {
            return clockOffset + (long) (Math.max(nowNanos, writeEndNanos) * clockRate);
        }

        @Override
        public boolean hasPausedSince(long nanos) {
            return isInLongPause() || pauseEndNanos > nanos;
        }

        private boolean isInLongPause() {
            return isPaused && getNanos() - pauseStartNanos > PauseDetector.MIN_PAUSE.toNanos();
        }

        /** A write blocks the node's thread, so whatever follows it happens later. */
        private void runAfterWrite(Runnable action) {
            if (writeEndNanos > nowNanos) {
                addEvent(writeEndNanos - nowNanos, action);
            } else {
                action.run();
            }
        }

        @Override
        public Random getRandom() {
            return random;
        }

        @Override
        public void schedule(Duration delay, Runnable task) {
            addEvent(Math.max(0, writeEndNanos - nowNanos) + (long) (delay.toNanos() / clockRate), () -> runTask(task));
        }

        private void runTask(Runnable task) {
            try {
                if (writeEndNanos > nowNanos) {
                    runAfterWrite(() -> runTask(task));
                } else if (isPaused) {
                    deferredTasks.add(task);
                } else if (!isKilled) {
                    task.run();
                }
            } catch (RaftStoreException e) {
                assertThat(machine.isDiskFull).as("the cause of %s", e).isTrue();
            }
        }

        @Override
        public void sendMessage(String nodeId, Envelope envelope) {
            runAfterWrite(() -> transmitMessage(getMachine(nodeId), envelope));
        }

        @Override
        public void sendToCoordinators(Envelope envelope) {
            listCoordinators().stream()
                    .filter(other -> !other.equals(machine))
                    .forEach(other -> transmitMessage(other, envelope));
        }

        @Override
        public void writeGroup(StoredGroup stored) throws IOException {
            if (machine.isDiskFull) {
                throw new IOException("No space left on device");
            }
            machine.disk = stored;
            writeEndNanos = Math.max(nowNanos, writeEndNanos) + machine.writeDuration.toNanos();
        }
    }
}
