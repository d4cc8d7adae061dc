package dev.zaffre.cli;

import com.google.common.base.Ticker;
import dev.zaffre.bench.data.WarmUpDataset;
import dev.zaffre.cli.WarmUpTimer.Action;
import dev.zaffre.cli.cluster.Directories;
import dev.zaffre.cli.cluster.EmbeddedCluster;
import dev.zaffre.cli.cluster.Role;
import dev.zaffre.client.FetchRequest;
import dev.zaffre.client.PageDecoder;
import dev.zaffre.client.PageFormat;
import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;

/**
 * Loads and compiles the engine before a node takes query work, by running queries on a private cluster inside this
 * process. The node's own caches and metrics stay untouched.
 */
final class JitWarmUp {
    private static final Duration RETRY_DELAY = Duration.ofMillis(50);

    private static final Map<String, String> SETTINGS = Map.of(
            "node.cpu_count", "2",
            "node.memory", "1GB",
            // Smaller than the data, because a new node's first queries miss every cache.
            "worker.cache_limit", "4MB",
            "lookup_simulator.latency", "0",
            "exchange.rows_per_task", "20000");

    private record DiscardingDecoder(PageFormat getFormat) implements PageDecoder<Long> {
        @Override
        public Long decode(InputStream body) throws IOException {
            return body.transferTo(OutputStream.nullOutputStream());
        }
    }

    private JitWarmUp() {}

    /** Runs as a {@link WarmUpTimer} decides, in {@code directory}, which it replaces and then deletes. */
    static void run(Path directory, Role role, Duration duration, BooleanSupplier isServingQueries)
            throws IOException, InterruptedException {
        runSteps(directory, role, new WarmUpTimer(duration, isServingQueries, Ticker.systemTicker())::chooseAction);
    }

    /** Before each step, {@code actions} gets the number of queries that have succeeded. */
    static void runSteps(Path directory, Role role, IntFunction<Action> actions)
            throws IOException, InterruptedException {
        PrintStream log = System.err;
        System.setErr(createFilteredLog(log));
        try {
            Directories.deleteTree(directory);
            runCluster(directory, role, actions);
        } finally {
            System.setErr(log);
            Directories.deleteTree(directory);
        }
    }

    /** Drops the output of this thread and its descendants: the private nodes would log as if they were the real one. */
    @SuppressWarnings("ThreadLocalUsage") // The variable must end with the warm-up.
    private static PrintStream createFilteredLog(PrintStream log) {
        InheritableThreadLocal<OutputStream> destination = new InheritableThreadLocal<>();
        destination.set(OutputStream.nullOutputStream());
        OutputStream filter = new OutputStream() {
            @Override
            public void write(int value) throws IOException {
                write(new byte[] {(byte) value});
            }

            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                Objects.requireNonNullElse(destination.get(), log).write(bytes, offset, length);
            }
        };
        return new PrintStream(filter, true, log.charset());
    }

    private static void runCluster(Path directory, Role role, IntFunction<Action> actions)
            throws IOException, InterruptedException {
        Path dataDirectory = directory.resolve("data");
        if (!awaitStep(actions, 0)) {
            return;
        }
        WarmUpDataset.write(dataDirectory);
        if (!awaitStep(actions, 0)) {
            return;
        }
        try (EmbeddedCluster cluster =
                new EmbeddedCluster(directory, UUID.randomUUID().toString(), SETTINGS)) {
            cluster.startNodes(dataDirectory, 1, List.of(WarmUpDataset.LOOKUP_TABLE + ":" + WarmUpDataset.LOOKUP_KEY));
            try (ZaffreClient client = cluster.createClient()) {
                int index = 0;
                while (awaitStep(actions, index)) {
                    index += tryRunQuery(client, role, index) ? 1 : 0;
                }
            }
        }
    }

    /** Returns false if the warm-up has ended. */
    private static boolean awaitStep(IntFunction<Action> actions, int succeededCount) throws InterruptedException {
        Action action;
        while ((action = actions.apply(succeededCount)) == Action.PAUSE) {
            Thread.sleep(RETRY_DELAY);
        }
        return action == Action.RUN;
    }

    private static boolean tryRunQuery(ZaffreClient client, Role role, int index)
            throws IOException, InterruptedException {
        String template = WarmUpDataset.QUERIES.get(index % WarmUpDataset.QUERIES.size());
        try (Query query = client.submit(
                QueryRequest.of(template.replace("#", Integer.toString(index / WarmUpDataset.QUERIES.size() % 10))))) {
            // A worker encodes no page, so it reads the rows in the cheapest format.
            if (role == Role.COORDINATOR) {
                query.fetchPage(FetchRequest.of(0, 1_000), new DiscardingDecoder(PageFormat.JSON));
                query.fetchPage(FetchRequest.of(0, 1_000), new DiscardingDecoder(PageFormat.CSV));
            }
            query.fetchPage(FetchRequest.of(0, 200_000), new DiscardingDecoder(PageFormat.ARROW));
            return true;
        } catch (ZaffreException _) {
            // The private cluster is still starting.
            Thread.sleep(RETRY_DELAY);
            return false;
        }
    }
}
