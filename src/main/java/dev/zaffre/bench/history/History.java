package dev.zaffre.bench.history;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.MappingIterator;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Json;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Everything that was recorded of one run. */
public record History(
        Header header,
        List<QueryTrace> queries,
        List<ChangeTrace> changes,
        List<TableRead> reads,
        List<Fault> faults,
        List<Sample> samples,
        List<ProfileRead> profileReads) {
    public History(
            Header header,
            List<QueryTrace> queries,
            List<ChangeTrace> changes,
            List<TableRead> reads,
            List<Fault> faults,
            List<Sample> samples) {
        this(header, queries, changes, reads, faults, samples, List.of());
    }

    /** Merges files of JSON lines, of which exactly one has the header. */
    public static History read(List<Path> files) throws IOException {
        List<Event> events = new ArrayList<>();
        for (Path file : files) {
            try (MappingIterator<Event> lines =
                    Json.TEXT.readerFor(Event.class).readValues(Files.newInputStream(file))) {
                lines.readAll(events);
            } catch (JsonProcessingException e) {
                throw new ZaffreException(
                        ErrorCode.INVALID_CONFIGURATION, "Cannot parse " + file + ": " + e.getMessage(), e);
            }
        }
        List<Header> headers = selectEvents(events, Header.class);
        if (headers.size() != 1) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION, "Expected 1 header in " + files + ", but found " + headers.size());
        }
        return new History(
                headers.getFirst(),
                selectEvents(events, QueryTrace.class),
                selectEvents(events, ChangeTrace.class),
                selectEvents(events, TableRead.class),
                selectEvents(events, Fault.class),
                selectEvents(events, Sample.class),
                selectEvents(events, ProfileRead.class));
    }

    public List<Fault> findFaults(Interval time) {
        return faults.stream().filter(fault -> fault.time().overlaps(time)).toList();
    }

    /** Returns whether {@code fault} hit the coordinator at {@code url}, or any coordinator if that is null. */
    public boolean hitsCoordinator(Fault fault, @Nullable URI url) {
        return fault.target() == Fault.Target.COORDINATOR
                && (url == null
                        || fault.nodes().stream()
                                .map(node -> header.urlsByNode().getOrDefault(node, URI.create(node)))
                                .anyMatch(nodeUrl -> url.equals(nodeUrl.resolve("/"))));
    }

    private static <T> List<T> selectEvents(List<Event> events, Class<T> type) {
        return events.stream().filter(type::isInstance).map(type::cast).toList();
    }
}
