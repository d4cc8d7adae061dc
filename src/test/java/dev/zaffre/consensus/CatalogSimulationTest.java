package dev.zaffre.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Hashing;
import dev.zaffre.consensus.SimulatedCluster.Machine;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random faults. {@code -Dcatalog.seeds=N} runs more seeds, from {@code -Dcatalog.firstSeed}; a failure names its own. */
@Tag("slow")
class CatalogSimulationTest {
    private static final int STEP_COUNT = 120;

    private Random random;
    private SimulatedCluster cluster;
    private AppendHistory history;
    private final Map<Machine, StoredGroup> backups = new HashMap<>();

    /** The disks that a fault installed, until their nodes have caught up. */
    private final Map<Machine, StoredGroup> damagedDisks = new HashMap<>();

    static LongStream listSeeds() {
        return LongStream.range(Long.getLong("catalog.firstSeed", 0), Long.getLong("catalog.seeds", 40));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyReadSeesEveryConfirmedCommitAndCommitsResume(long seed) {
        runSimulation(seed, STEP_COUNT, this::injectFault);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void recoveriesFullRestartsAndRestoredCopiesLoseNoCommit(long seed) {
        runSimulation(seed, STEP_COUNT / 3, this::runOperatorStep);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyReadSeesEveryConfirmedCommitWithSlowDisks(long seed) {
        runSimulation(seed, STEP_COUNT, machine -> {
            injectFault(machine);
            cluster.listMachines().forEach(each -> each.writeDuration = Duration.ofMillis(random.nextInt(1_000)));
        });
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyReadSeesEveryConfirmedCommitWhileNodesCannotReceive(long seed) {
        runSimulation(seed, STEP_COUNT / 3, machine -> {
            if (random.nextInt(4) == 0) {
                cluster.listMachines().forEach(sender -> cluster.blockLink(sender, machine));
            } else {
                injectFault(machine);
            }
        });
    }

    private void runSimulation(long seed, int stepCount, Consumer<Machine> runStep) {
        random = new Random(Hashing.combine(seed, 1));
        cluster =
                new SimulatedCluster(random.nextLong(), random.nextInt(1, 4), random.nextInt(1, 7), random.nextInt(4));
        history = new AppendHistory(cluster);
        assertThat(history.tryAppend(pickMachine(cluster.listCoordinators()), Duration.ofSeconds(15)))
                .isTrue();
        cluster.setMessageFaultRate(random.nextInt(3) * 0.03);

        for (int step = 0; step < stepCount; step++) {
            var _ = history.appendToken(pickMachine(cluster.listCoordinators()));
            history.runFor(Duration.ofNanos(random.nextLong(10_000_000)));
            runStep.accept(pickMachine(cluster.listMachines()));
            history.runFor(Duration.ofMillis(1L << random.nextInt(14)));
        }

        cluster.setMessageFaultRate(0);
        repairFaults();
        history.runFor(Duration.ofSeconds(15));
        for (Machine coordinator : cluster.listCoordinators()) {
            assertThat(coordinator.readVersion())
                    .as("the read of %s among %s", coordinator.id, cluster.listMachines())
                    .isPresent();
            assertThat(history.tryAppend(coordinator, Duration.ofSeconds(5)))
                    .as("the commit of %s", coordinator.id)
                    .isTrue();
        }
    }

    private void runOperatorStep(Machine machine) {
        switch (random.nextInt(12)) {
            case 0, 1 -> {
                var _ = pickMachine(cluster.listCoordinators()).getClient().recoverCluster(Set.of(), true);
            }
            case 2 -> cluster.restartMachines();
            case 3 -> restoreStartedCopy(machine);
            case 4, 5 ->
                cluster.listMachines().stream()
                        .filter(_ -> random.nextBoolean())
                        .forEach(Machine::kill);
            case 6 ->
                cluster.listMachines().stream()
                        .filter(each -> !each.isCoordinator())
                        .forEach(Machine::pause);
            case 7, 8 -> machine.restart(machine.disk);
            default -> repairFaults();
        }
    }

    /** Copies the running cluster, starts and changes the copy, and gives {@code machine} its disk from the copy. */
    private void restoreStartedCopy(Machine machine) {
        // Of two nodes, neither outnumbers the other.
        if (cluster.listMachines().size() < 3) {
            return;
        }
        repairFaults();
        history.runFor(Duration.ofSeconds(15));

        SimulatedCluster copy = new SimulatedCluster(cluster);
        for (int startCount = random.nextInt(1, 4); startCount > 0; startCount--) {
            copy.restartMachines();
            copy.runFor(Duration.ofSeconds(5));
        }
        boolean isChanged = random.nextBoolean();
        if (isChanged) {
            var _ = AppendHistory.commitValue(copy.listCoordinators().getFirst(), _ -> "copy");
            copy.runFor(Duration.ofSeconds(1));
        }
        machine.restart(copy.getMachine(machine.id).disk);
        history.runFor(Duration.ofSeconds(10));
        if (isChanged) {
            // The node has diverged, so the operator discards its catalog.
            machine.restart(null);
            history.runFor(Duration.ofSeconds(10));
        }
    }

    private void injectFault(Machine machine) {
        switch (random.nextInt(16)) {
            case 0 -> machine.kill();
            case 1 -> machine.pause();
            case 2 ->
                cluster.partitionNetwork(cluster.listMachines().stream()
                        .filter(_ -> random.nextBoolean())
                        .toList());
            case 3 -> cluster.blockLink(machine, pickMachine(cluster.listMachines()));
            case 4 -> machine.isDiskFull = true;
            case 5 -> cluster.listMachines().forEach(each -> backups.put(each, each.disk));
            case 6 -> restartMachine(machine, machine.disk);
            case 7, 8 -> restartMachine(machine, mayLoseDisk(machine) ? backups.get(machine) : machine.disk);
            case 9 -> restartMachine(machine, mayLoseDisk(machine) ? null : machine.disk);
            case 10 ->
                cluster.listMachines().stream()
                        .filter(_ -> random.nextInt(4) > 0)
                        .forEach(each -> restartMachine(each, each.disk));
            case 11, 12 -> cluster.healNetwork();
            default -> repairFaults();
        }
    }

    /** No protocol keeps a commit after all disks of its quorum are lost, so at most half of the voters lose theirs. */
    private boolean mayLoseDisk(Machine machine) {
        VoterGroup newest = cluster.listMachines().stream()
                .map(each -> each.disk)
                .filter(Objects::nonNull)
                .max(StoredGroup.RECENCY)
                .orElseThrow()
                .group();
        damagedDisks.entrySet().removeIf(entry -> {
            StoredGroup disk = entry.getKey().disk;
            return disk != null
                    && !disk.equals(entry.getValue())
                    && disk.group().equals(newest)
                    && ((disk.log() != null && disk.log().term() > 0)
                            || !newest.listVoterIds().contains(entry.getKey().id));
        });
        return damagedDisks.containsKey(machine)
                || damagedDisks.size() < newest.voters().size() / 2;
    }

    private void restartMachine(Machine machine, StoredGroup disk) {
        machine.kill();
        if (!Objects.equals(disk, machine.disk)) {
            damagedDisks.put(machine, disk);
        }
        machine.disk = disk;
        machine.start();
    }

    private void repairFaults() {
        cluster.healNetwork();
        for (Machine machine : cluster.listMachines()) {
            machine.isDiskFull = false;
            machine.writeDuration = Duration.ZERO;
            machine.start();
            machine.resume();
        }
    }

    private Machine pickMachine(List<Machine> machines) {
        return machines.get(random.nextInt(machines.size()));
    }
}
