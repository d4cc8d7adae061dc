package dev.zaffre.cli;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Decides when the next step of a {@link JitWarmUp} runs. Queries reach a worker in its warm-up only if no warm one has their files.
 * They warm it up too, so the synthetic ones pause for them, and that time counts. Not thread-safe.
 */
final class WarmUpTimer {
    static final Duration SETUP_TIMEOUT = Duration.ofSeconds(40);

    enum Action {
        RUN,
        PAUSE,
        END
    }

    private final Duration duration;
    private final BooleanSupplier isServingQueries;
    private final Stopwatch setupTime;
    private final Stopwatch queryTime;

    WarmUpTimer(Duration duration, BooleanSupplier isServingQueries, Ticker ticker) {
        this.duration = duration;
        this.isServingQueries = isServingQueries;
        setupTime = Stopwatch.createUnstarted(ticker);
        queryTime = Stopwatch.createUnstarted(ticker);
    }

    /** {@code succeededCount} synthetic queries have run so far. */
    Action chooseAction(int succeededCount) {
        boolean isPaused = isServingQueries.getAsBoolean();
        boolean isInSetup = succeededCount == 0 && !isPaused;
        setRunning(setupTime, isInSetup);
        setRunning(queryTime, !isInSetup);
        if (queryTime.elapsed().compareTo(duration) >= 0
                || (isInSetup && setupTime.elapsed().compareTo(SETUP_TIMEOUT) >= 0)) {
            return Action.END;
        }
        return isPaused ? Action.PAUSE : Action.RUN;
    }

    private static void setRunning(Stopwatch stopwatch, boolean shouldRun) {
        if (stopwatch.isRunning() != shouldRun) {
            var _ = shouldRun ? stopwatch.start() : stopwatch.stop();
        }
    }
}
