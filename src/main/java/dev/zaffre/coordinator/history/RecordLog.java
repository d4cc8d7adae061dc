package dev.zaffre.coordinator.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.zaffre.common.Json;
import dev.zaffre.common.PrivateDirectories;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The latest records of each tier, in memory and in a file of JSON lines. A tier's records displace only each other, so frequent
 * ones do not push out rare ones. The file is not synced, and a damaged line is skipped. Thread-safe.
 */
final class RecordLog<T extends Record> {
    static final int MAX_TIER_RECORD_COUNT = 2_000;
    private static final long MAX_TIER_TEXT_LENGTH = 1_000_000;

    /** The file is rewritten once it has this many lines for each record that is kept. */
    private static final int MAX_LINES_PER_RECORD = 4;

    private static final Logger LOGGER = LoggerFactory.getLogger(RecordLog.class);

    /** A record replaces an earlier one with the same {@code id}. */
    record Description(String id, String tier, int textLength) {}

    private final class Tier {
        final SequencedMap<String, T> recordsById = new LinkedHashMap<>();
        long textLength;

        void removeRecord(String id) {
            T removed = recordsById.remove(id);
            if (removed != null) {
                textLength -= describer.apply(removed).textLength();
                unwrittenById.remove(id);
            }
        }
    }

    private final Path file;
    private final Function<T, Description> describer;
    private final Map<String, Tier> tiersByName = new HashMap<>();
    private final Map<String, T> unwrittenById = new LinkedHashMap<>();

    /** Only the writer uses it. The first write replaces the file, whose last line may be incomplete. */
    private long lineCount = Integer.MAX_VALUE;

    /** Reads {@code file}. */
    RecordLog(Path file, Class<T> recordClass, Function<T, Description> describer) {
        this.file = file;
        this.describer = describer;
        try (BufferedReader reader = new BufferedReader(new InputStreamReader(Files.newInputStream(file), UTF_8))) {
            reader.lines().forEach(line -> addLine(line, recordClass));
        } catch (NoSuchFileException _) {
            // A new node has no history.
        } catch (IOException | UncheckedIOException e) {
            LOGGER.warn("Cannot read the history in {}: {}", file, e.toString());
        }
        unwrittenById.clear();
    }

    synchronized void addRecord(T record) {
        Description description = describer.apply(record);
        tiersByName.values().forEach(tier -> tier.removeRecord(description.id()));
        Tier tier = tiersByName.computeIfAbsent(description.tier(), _ -> new Tier());
        tier.recordsById.put(description.id(), record);
        tier.textLength += description.textLength();
        unwrittenById.put(description.id(), record);
        while (tier.recordsById.size() > MAX_TIER_RECORD_COUNT || tier.textLength > MAX_TIER_TEXT_LENGTH) {
            tier.removeRecord(tier.recordsById.firstEntry().getKey());
        }
    }

    synchronized List<T> listRecords() {
        return tiersByName.values().stream()
                .flatMap(tier -> tier.recordsById.values().stream())
                .toList();
    }

    /** Stores the new records. One thread at a time calls it. After a failure, the next call with a new record stores all. */
    void writeFile() {
        List<T> records;
        boolean replacesFile;
        synchronized (this) {
            if (unwrittenById.isEmpty()) {
                return;
            }
            replacesFile = lineCount > (long) MAX_LINES_PER_RECORD * MAX_TIER_RECORD_COUNT * tiersByName.size();
            records = replacesFile ? listRecords() : List.copyOf(unwrittenById.values());
            unwrittenById.clear();
        }
        List<String> lines = Lists.transform(records, Json::formatText);
        try {
            if (replacesFile) {
                Path newFile = PrivateDirectories.createDirectory(requireNonNull(file.getParent()))
                        .resolve(file.getFileName() + ".new");
                Files.move(Files.write(newFile, lines), file, StandardCopyOption.ATOMIC_MOVE);
                lineCount = 0;
            } else {
                Files.write(file, lines, StandardOpenOption.APPEND);
            }
            lineCount += lines.size();
        } catch (IOException e) {
            LOGGER.debug("Cannot store the history in {}", file, e);
            lineCount = Integer.MAX_VALUE;
        }
    }

    private void addLine(String line, Class<T> recordClass) {
        try {
            addRecord(Json.parseText(line, recordClass));
        } catch (RuntimeException e) {
            LOGGER.debug("A line of {} is damaged", file, e);
        }
    }
}
