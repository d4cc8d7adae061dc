package dev.zaffre.cli;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import dev.zaffre.bench.audit.HistoryRecorder;
import dev.zaffre.bench.change.ChangeLoad;
import dev.zaffre.bench.change.ChangeSender;
import dev.zaffre.bench.data.Dataset;
import dev.zaffre.bench.history.Fault;
import dev.zaffre.bench.history.Fault.Kind;
import dev.zaffre.bench.history.Fault.Target;
import dev.zaffre.bench.history.HistoryWriter;
import dev.zaffre.bench.history.Protocol;
import dev.zaffre.bench.load.FlightConnections;
import dev.zaffre.bench.load.FlightTargets;
import dev.zaffre.bench.load.Mix;
import dev.zaffre.bench.load.MixOptions;
import dev.zaffre.bench.load.RecordingClient;
import dev.zaffre.bench.profile.ProfileReader;
import dev.zaffre.bench.profile.ProfileStore;
import dev.zaffre.bench.profile.RedisProfiles;
import dev.zaffre.cli.cluster.ClusterState;
import dev.zaffre.cli.cluster.CoordinatorClient;
import dev.zaffre.cli.cluster.FaultInjector;
import dev.zaffre.cli.cluster.FaultSchedule;
import dev.zaffre.cli.cluster.Role;
import dev.zaffre.cli.common.Arguments;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.lookup.redis.RedisConfiguration;
import dev.zaffre.simulator.SimulatorProfiles;
import dev.zaffre.table.load.TableAdministration;
import dev.zaffre.table.load.TableAdministration.TableSummary;
import dev.zaffre.transport.Empty;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "faults",
        description = {
            "Run the steady mix and change tables while nodes of a local cluster fail, and check the guarantees.",
            "With --url, only record: inject faults from outside, and then run 'bench check-history'."
        })
final class FaultsCommand extends BenchCommand.SteadyMixCommand {
    @Option(names = "--history", required = true, paramLabel = "FILE", description = "Where to write the history.")
    Path historyFile;

    @Option(
            names = "--faults",
            split = ",",
            paramLabel = "KIND",
            defaultValue = "kill,pause,empty_disk,old_disk,corrupt_disk",
            description = "The kinds of fault; 'terminate' is a further one.")
    List<Kind> kinds;

    @Option(
            names = "--targets",
            split = ",",
            paramLabel = "TARGET",
            defaultValue = "worker,simulator,coordinator",
            description = "The nodes that fail, one at a time; 'outage' hits several or all workers and simulators.")
    List<Target> targets;

    @Option(names = "--spare", split = ",", paramLabel = "ID", description = "Nodes that no fault hits.")
    List<String> sparedNodeIds = new ArrayList<>();

    @Option(
            names = "--protocols",
            split = ",",
            paramLabel = "PROTOCOL",
            defaultValue = "http",
            description = "Each query uses one of these: http, csv (HTTP with CSV pages) or flight.")
    List<Protocol> protocols;

    @Option(
            names = "--flight-url",
            split = ",",
            paramLabel = "URL",
            description = "The Flight SQL address of each --url.")
    List<URI> flightUrls = new ArrayList<>();

    @Option(
            names = "--fault-gap",
            paramLabel = "DURATION",
            defaultValue = "5s",
            description = "The mean time from a recovery to the next fault.")
    Duration meanGap;

    @Option(
            names = "--max-fault-duration",
            paramLabel = "DURATION",
            defaultValue = "15s",
            description = "The longest time for which a node stays paused or dead.")
    Duration maxDuration;

    @Option(names = "--overlap", description = "Let faults of different roles overlap.")
    boolean isOverlapping;

    @Option(
            names = "--redis-file",
            paramLabel = "FILE",
            description = "Change profiles in this Redis store, and check that no query sees an outdated one.")
    @Nullable
    Path redisFile;

    @Option(
            names = "--update-rate",
            paramLabel = "N",
            description = "The profiles in --redis-file that change per second.")
    int updateRate = 1000;

    @Option(
            names = "--simulator",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "For that check with --url: the RPC addresses of the lookup simulators, in shard order.")
    List<NodeAddress> simulatorAddresses = new ArrayList<>();

    FaultsCommand() {
        checkInterval = 1;
    }

    @Mixin
    ChangeTarget changeTarget;

    @Override
    public Integer call() throws IOException, InterruptedException {
        MixOptions options = parseSteadyOptions(Mix.STEADY);
        Arguments.requireRange("--update-rate", updateRate, 0, 1_000_000);
        BenchTarget.Cluster cluster = target.resolveCluster();
        Path stateDirectory = target.stateDirectory;
        try (ZaffreClient client = target.createClient(cluster);
                HistoryWriter history = new HistoryWriter(historyFile)) {
            RecordingClient recordingClient =
                    new RecordingClient(client, protocols, resolveFlightTargets(cluster), options.timeout(), history);
            ChangeSender sender = new ChangeSender(
                    changeTarget.createClients(target), changeTarget.resolveDirectory(target), options.timeout());
            ChangeLoad changes = new ChangeLoad(sender, recordingClient, cluster.coordinatorUrls(), options.seed());
            HistoryRecorder recorder =
                    new HistoryRecorder(recordingClient, changes, cluster.dataset(), cluster.urlsByNode());
            if (stateDirectory == null) {
                recordRun(recorder, options, Thread::sleep);
                return ExitCode.OK;
            }
            FaultSchedule.Options schedule =
                    new FaultSchedule.Options(options.seed(), kinds, targets, sparedNodeIds, meanGap, maxDuration);
            new FaultSchedule(ClusterState.read(stateDirectory), schedule).requireRedundantCopies(listTables());
            try (FaultInjector injector = new FaultInjector(stateDirectory, schedule, isOverlapping, fault -> {
                history.accept(fault);
                printFault(fault);
            })) {
                recordRun(recorder, options, injector);
            }
        }
        return CheckHistoryCommand.checkHistory(List.of(historyFile), target.jsonFile);
    }

    private void recordRun(HistoryRecorder recorder, MixOptions options, HistoryRecorder.FaultSource faults)
            throws IOException, InterruptedException {
        Dataset dataset = Dataset.create(recorder.dataset());
        ProfileStore store = openProfileStore(dataset);
        if (store == null) {
            recorder.recordRun(options, faults);
            return;
        }
        try (ProfileReader profiles = new ProfileReader(store, recorder.recordingClient(), dataset)) {
            if (store instanceof RedisProfiles redis) {
                redis.startUpdates(updateRate, options.seed());
            }
            recorder.recordRun(options, duration -> {
                profiles.startReads();
                faults.injectFaults(duration);
                profiles.stopReads();
            });
        }
    }

    private @Nullable ProfileStore openProfileStore(Dataset dataset) throws IOException {
        if (redisFile != null) {
            return new RedisProfiles(RedisConfiguration.read(redisFile), dataset);
        }
        List<NodeAddress> addresses = target.stateDirectory == null
                ? simulatorAddresses
                : ClusterState.read(target.stateDirectory).getNodes(Role.LOOKUP_SIMULATOR).stream()
                        .map(node -> NodeAddress.parse(node.rpcAddress()))
                        .toList();
        return addresses.isEmpty()
                ? null
                : new SimulatorProfiles(
                        CoordinatorClient.createTransport(changeTarget.secret.readSecret(), target.resolveCaFile()),
                        addresses);
    }

    private List<TableSummary> listTables() throws IOException {
        WriterOption writer = new WriterOption();
        writer.stateDirectory = target.stateDirectory;
        writer.secret = changeTarget.secret;
        writer.caFile = target.resolveCaFile();
        return writer.call(TableAdministration.LIST_TABLES, Empty.INSTANCE, TableCommand.LIST_TIMEOUT)
                .tables();
    }

    private FlightTargets resolveFlightTargets(BenchTarget.Cluster cluster) throws IOException {
        if (!protocols.contains(Protocol.FLIGHT)) {
            return new FlightTargets(List.of(), target.clientOptions.readSecurity());
        }
        List<URI> httpUrls = cluster.coordinatorUrls();
        List<URI> urls = target.stateDirectory == null
                ? flightUrls
                : ClusterState.readRunningCluster(target.stateDirectory).getNodes(Role.COORDINATOR).stream()
                        .map(node -> requireNonNull(node.flightUrl()))
                        .toList();
        if (urls.size() != httpUrls.size()) {
            throw Arguments.createError("--protocols flight requires one --flight-url for each --url, but there are "
                    + urls.size() + " for " + httpUrls.size());
        }
        FlightConnections.loadClientClasses();
        return new FlightTargets(
                Streams.zip(httpUrls.stream(), urls.stream(), FlightTargets.Coordinator::new)
                        .toList(),
                target.clientOptions.readSecurity());
    }

    private static void printFault(Fault fault) {
        System.out.printf(
                "%s %s of %s for %d ms%n",
                Instant.ofEpochMilli(fault.time().startMs()),
                fault.getLabel(),
                String.join(", ", fault.nodes()),
                fault.time().getDurationMs());
    }
}
