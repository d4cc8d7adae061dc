package dev.zaffre.common;

import com.google.common.collect.MapMaker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A value that is parsed from files, and parsed again within about a second after they change. If that fails, the previous value
 * stays, and the error is logged. Reading the value never waits for a disk. Thread-safe.
 */
public final class ReloadedValue<T> implements Supplier<T> {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReloadedValue.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(400);

    /** A value is polled for as long as its node refers to it. */
    private static final Set<ReloadedValue<?>> VALUES =
            Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

    static {
        Timers.scheduleRepeatedly(
                Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name("file-reloader").daemon().factory()),
                POLL_INTERVAL,
                () -> VALUES.forEach(ReloadedValue::pollFiles));
    }

    private final List<Path> files;
    private final Supplier<T> parser;
    private volatile T value;
    private List<Object> parsedState;
    private List<Object> polledState;

    ReloadedValue(List<Path> files, Supplier<T> parser) {
        this.files = files;
        this.parser = parser;
        parsedState = readState(files);
        polledState = parsedState;
        value = parser.get();
    }

    /** Throws the error of the first call of {@code parser}. */
    public static <T> Supplier<T> load(List<Path> files, Supplier<T> parser) {
        ReloadedValue<T> value = new ReloadedValue<>(files, parser);
        VALUES.add(value);
        return value;
    }

    @Override
    public T get() {
        return value;
    }

    /** Files that have changed since the last call may be half written, so they wait for the next one. */
    void pollFiles() {
        List<Object> state = readState(files);
        if (state.equals(polledState) && !state.equals(parsedState)) {
            parsedState = state;
            try {
                value = parser.get();
                LOGGER.info("Reloaded {}", files);
            } catch (ZaffreException e) {
                LOGGER.error("The previous content of {} stays in effect: {}", files, e.getMessage());
            }
        }
        polledState = state;
    }

    private static List<Object> readState(List<Path> files) {
        List<Object> state = new ArrayList<>();
        for (Path file : files) {
            try {
                state.add(Files.readAttributes(file, "unix:ctime,size,ino"));
            } catch (IOException e) {
                state.add(e.getClass());
            }
        }
        return state;
    }
}
