package dev.zaffre.coordinator;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.EvictingQueue;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.Json;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.access.User;
import dev.zaffre.coordinator.admission.QueryOwners;
import dev.zaffre.coordinator.query.PreparedQuery;
import dev.zaffre.coordinator.query.QueryEngine;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.sql.SqlStatement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves samples of the interactive statements that clients repeat, and runs them after a restart, before the coordinator is
 * ready. That compiles the code of their plans on all nodes, and loads their images, columns and lookup rows. Thread-safe.
 */
final class StatementWarmUp implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(StatementWarmUp.class);
    private static final int MAX_APPLICATION_COUNT = 32;
    private static final int SAMPLES_PER_APPLICATION = 32;
    private static final int MAX_STATEMENT_LENGTH = 4096;
    private static final Duration SAVE_INTERVAL = Duration.ofMinutes(1);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    /** Bounds the load on workers that are already warm. */
    private static final int MAX_RUN_COUNT = 1000;

    /** Of {@code node.warm_up}. The first runs on restarted workers take seconds each, because they fill the caches. */
    private static final int DURATION_FACTOR = 6;

    /** Exceeds the setup and the synthetic warm-up of a one-core worker, which would compete with the statements. */
    private static final Duration MAX_WORKER_WAIT = Duration.ofSeconds(90);

    private static final int BURST_SIZE = 4;

    private record Sample(String user, boolean isAdministrator, String text, List<Literal> parameters) {}

    private record Samples(List<Sample> samples) {}

    private final Path file;
    private final Duration duration;
    private final QueryOwners owners;
    private final AtomicBoolean hasNewSamples = new AtomicBoolean();
    private final CompletableFuture<Boolean> end = new CompletableFuture<>();
    private final CompletableFuture<Boolean> closure = new CompletableFuture<>();

    /** Each queue is guarded by its own monitor. */
    private final Cache<Integer, Queue<Sample>> samplesByApplication = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_APPLICATION_COUNT)
            .build();

    /** With a {@code duration} of zero, it saves and runs nothing. */
    StatementWarmUp(Path directory, Duration duration, Configuration configuration) {
        this.duration = duration;
        file = directory.resolve("warm-up-statements.json");
        owners = new QueryOwners(configuration);
    }

    /** Runs the saved statements once {@code canRunQueries} and {@code areWorkersWarm}. {@code readEngine} must refuse writes. */
    void start(QueryEngine readEngine, BooleanSupplier canRunQueries, BooleanSupplier areWorkersWarm) {
        List<Sample> samples = duration.isZero() ? List.of() : readSamples();
        if (samples.isEmpty()) {
            end.complete(true);
        }
        if (duration.isPositive()) {
            Thread.ofPlatform().name("statement-warm-up").daemon().start(() -> {
                try {
                    waitUntil(canRunQueries);
                    long deadlineNanos = System.nanoTime() + MAX_WORKER_WAIT.toNanos();
                    waitUntil(() -> areWorkersWarm.getAsBoolean() || System.nanoTime() - deadlineNanos > 0);
                    runSamples(samples, readEngine);
                } finally {
                    end.complete(true);
                }
                while (!waitFor(closure, SAVE_INTERVAL)) {
                    saveSamples();
                }
            });
        }
    }

    boolean hasEnded() {
        return end.isDone();
    }

    /** Returns an engine whose statements are sampled. The first one ends the warm-up, which would compete with it. */
    QueryEngine sampleStatements(QueryEngine engine) {
        return (user, statement, owner, replanner) -> {
            end.complete(true);
            PreparedQuery query = engine.prepare(user, statement, owner, replanner);
            if (duration.isPositive()
                    && owner.application() != 0
                    && query.getWorkload().interactive()
                    && query.getPlan().requiresWorkers()
                    && statement.computeLength() <= MAX_STATEMENT_LENGTH) {
                Queue<Sample> samples = samplesByApplication
                        .asMap()
                        .computeIfAbsent(owner.application(), _ -> EvictingQueue.create(SAMPLES_PER_APPLICATION));
                synchronized (samples) {
                    samples.add(
                            new Sample(user.name(), user.isAdministrator(), statement.text(), statement.parameters()));
                }
                hasNewSamples.set(true);
            }
            return query;
        };
    }

    @Override
    public void close() {
        end.complete(true);
        closure.complete(true);
        saveSamples();
    }

    private void waitUntil(BooleanSupplier condition) {
        while (!end.isDone() && !condition.getAsBoolean()) {
            var _ = waitFor(end, POLL_INTERVAL);
        }
    }

    private void runSamples(List<Sample> samples, QueryEngine engine) {
        var _ = end.completeOnTimeout(true, DURATION_FACTOR * duration.toNanos(), TimeUnit.NANOSECONDS);
        Queue<Sample> remainingSamples = new ArrayDeque<>(samples);
        int runCount = 0;
        while (!end.isDone() && !remainingSamples.isEmpty() && runCount < MAX_RUN_COUNT) {
            List<Sample> burst = Stream.generate(remainingSamples::remove)
                    .limit(Math.min(BURST_SIZE, remainingSamples.size()))
                    .toList();
            List<CompletableFuture<Boolean>> results =
                    burst.stream().map(sample -> runSample(sample, engine)).toList();
            for (int index = 0; index < burst.size(); index++) {
                if (results.get(index).join()) {
                    remainingSamples.add(burst.get(index));
                    runCount++;
                }
            }
        }
        if (runCount > 0) {
            LOGGER.info("Warmed up with {} runs of the statements in {}", runCount, file);
        }
    }

    /** Returns whether the statement has succeeded before the end of the warm-up. */
    private CompletableFuture<Boolean> runSample(Sample sample, QueryEngine engine) {
        DiscardingWriter writer = new DiscardingWriter();
        try {
            PreparedQuery query = engine.prepare(
                    new User(sample.user(), sample.isAdministrator()),
                    new SqlStatement(sample.text(), sample.parameters()),
                    owners.createOwner(sample.user(), 0, sample.text()),
                    CompletableFuture::supplyAsync);
            query.start(UUID.randomUUID().toString(), writer);
            return writer.whenEnded().applyToEither(end.thenApply(_ -> false), hasSucceeded -> {
                if (!hasSucceeded) {
                    query.cancel();
                }
                return hasSucceeded;
            });
        } catch (ZaffreException e) {
            LOGGER.debug("Skipping a statement of the warm-up: {}", e.getMessage());
            return CompletableFuture.completedFuture(false);
        }
    }

    /** The file is derived data, so one that is damaged or of another release is ignored. */
    private List<Sample> readSamples() {
        try {
            return Files.exists(file)
                    ? Json.TEXT.readValue(file.toFile(), Samples.class).samples()
                    : List.of();
        } catch (IOException e) {
            LOGGER.warn("Starting without the statements in {}: {}", file, e.getMessage());
            return List.of();
        }
    }

    private synchronized void saveSamples() {
        if (!hasNewSamples.getAndSet(false)) {
            return;
        }
        List<Sample> allSamples = new ArrayList<>();
        for (Queue<Sample> samples : samplesByApplication.asMap().values()) {
            synchronized (samples) {
                allSamples.addAll(samples);
            }
        }
        // A warm-up that ends early then covers all applications.
        Collections.shuffle(allSamples);
        try {
            Files.writeString(file, Json.formatText(new Samples(allSamples)));
        } catch (IOException e) {
            LOGGER.warn("Cannot save the statements of the next warm-up in {}: {}", file, e.getMessage());
        }
    }

    /** Returns whether {@code event} has completed within {@code timeout}. */
    private static boolean waitFor(CompletableFuture<Boolean> event, Duration timeout) {
        return event.copy()
                .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
                .join();
    }
}
