package dev.zaffre.bench.history;

import dev.zaffre.common.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Appends events to a file as JSON lines, from any thread. {@link #close} throws if an event was lost. */
public final class HistoryWriter implements Consumer<Event>, AutoCloseable {
    private final Writer writer;
    private final AtomicReference<@Nullable IOException> failure = new AtomicReference<>();

    public HistoryWriter(Path file) throws IOException {
        writer = Files.newBufferedWriter(file);
    }

    @Override
    public void accept(Event event) {
        try {
            writer.write(Json.TEXT.writeValueAsString(event) + "\n");
        } catch (IOException e) {
            failure.compareAndSet(null, e);
        }
    }

    @Override
    public void close() throws IOException {
        writer.close();
        IOException firstFailure = failure.get();
        if (firstFailure != null) {
            throw new UncheckedIOException(firstFailure);
        }
    }
}
