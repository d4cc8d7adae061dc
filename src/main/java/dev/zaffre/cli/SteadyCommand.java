package dev.zaffre.cli;

import dev.zaffre.bench.change.TableClient;
import dev.zaffre.bench.event.EventFiles;
import dev.zaffre.bench.event.EventKind;
import dev.zaffre.bench.event.EventRunner;
import dev.zaffre.bench.event.EventSchedule;
import dev.zaffre.bench.event.TableEvents;
import dev.zaffre.bench.load.Mix;
import dev.zaffre.bench.load.MixOptions;
import dev.zaffre.cli.cluster.RollingRestart;
import dev.zaffre.cli.common.Arguments;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "steady", description = "Open-loop dashboards beside analysts and exports.")
final class SteadyCommand extends BenchCommand.SteadyMixCommand {
    @Option(
            names = "--replace-product",
            split = ",",
            paramLabel = "DURATION",
            description = "Replace the table product at these times of the measured period.")
    List<Duration> replacementTimes = new ArrayList<>();

    @Option(
            names = "--changed-share",
            paramLabel = "X",
            description = "The share of the rows that a replacement changes.")
    double changedShare = 0.01;

    @Option(names = "--append-interval", paramLabel = "DURATION", description = "Append to sales at this interval.")
    @Nullable
    Duration appendInterval;

    @Option(names = "--append-rows", paramLabel = "N", description = "The rows of an append, over the last 30 dates.")
    int appendRowCount = 100_000;

    @Option(
            names = "--restart-workers",
            split = ",",
            paramLabel = "DURATION",
            description = "Start a rolling restart of a local cluster's workers at these times.")
    List<Duration> restartTimes = new ArrayList<>();

    @Option(
            names = "--upgrade",
            split = ",",
            paramLabel = "DURATION",
            description = "Like --restart-workers, followed by the coordinators. The nodes get this command's release.")
    List<Duration> upgradeTimes = new ArrayList<>();

    @Option(
            names = "--prepare-only",
            description = "Write the events' files to --change-dir, and exit. A run with --url does not write them:"
                    + " run this first, on the machine of the --coordinator.")
    boolean preparesOnly;

    @Mixin
    ChangeTarget changeTarget;

    @Override
    public Integer call() throws IOException, InterruptedException {
        MixOptions options = parseSteadyOptions(Mix.STEADY);
        EventSchedule schedule = parseSchedule();
        EventFiles files =
                new EventFiles(target.resolveCluster().dataset(), schedule, changeTarget.resolveDirectory(target));
        Path stateDirectory = target.stateDirectory;
        if (preparesOnly || stateDirectory != null) {
            files.writeFiles();
        }
        if (preparesOnly) {
            return ExitCode.OK;
        }
        Map<EventKind, EventRunner.Action> actions = new EnumMap<>(EventKind.class);
        if (stateDirectory != null) {
            actions.put(EventKind.ROLLING_RESTART, _ -> RollingRestart.restartWorkers(stateDirectory));
            actions.put(EventKind.ROLLING_UPGRADE, _ -> RollingRestart.restartAllNodes(stateDirectory));
        }
        try (TableEvents tables = schedule.changesTables() ? new TableEvents(createTableClient(), files) : null) {
            if (tables != null) {
                actions.put(EventKind.REPLACEMENT, tables::replaceProducts);
                actions.put(EventKind.APPEND, tables::appendSales);
            }
            return target.runBenchmark(benchmark -> benchmark.runMix(options, new EventRunner(schedule, actions)));
        }
    }

    private EventSchedule parseSchedule() {
        Arguments.requireRange("--changed-share", changedShare, 0, 1);
        Arguments.requirePositive("--append-rows", appendRowCount);
        if (!restartTimes.isEmpty() && target.stateDirectory == null) {
            throw Arguments.createError("--restart-workers requires --state-dir");
        }
        if (!upgradeTimes.isEmpty() && (target.stateDirectory == null || !restartTimes.isEmpty())) {
            throw Arguments.createError("--upgrade requires --state-dir, and excludes --restart-workers");
        }
        return new EventSchedule(
                Map.of(
                        EventKind.REPLACEMENT,
                        parseTimes("--replace-product", replacementTimes),
                        EventKind.APPEND,
                        listAppendTimes(),
                        EventKind.ROLLING_RESTART,
                        parseTimes("--restart-workers", restartTimes),
                        EventKind.ROLLING_UPGRADE,
                        parseTimes("--upgrade", upgradeTimes)),
                changedShare,
                appendRowCount);
    }

    private List<Duration> parseTimes(String optionName, List<Duration> times) {
        if (!times.stream().allMatch(this::isInMeasuredPeriod)) {
            throw Arguments.createError("Each time of " + optionName + " must be less than --duration");
        }
        return times.stream().sorted().toList();
    }

    private List<Duration> listAppendTimes() {
        if (appendInterval == null) {
            return List.of();
        }
        Arguments.requirePositive("--append-interval", appendInterval.toMillis());
        return Stream.iterate(Duration.ZERO, this::isInMeasuredPeriod, appendInterval::plus)
                .toList();
    }

    private boolean isInMeasuredPeriod(Duration time) {
        return time.compareTo(duration) < 0;
    }

    private TableClient createTableClient() throws IOException {
        return changeTarget.createClients(target).stream()
                .findFirst()
                .orElseThrow(() -> Arguments.createError("Table changes require --state-dir or --coordinator"));
    }
}
