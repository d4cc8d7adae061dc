package dev.zaffre.table.metadata;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.zaffre.storage.file.ContentHash;
import org.jspecify.annotations.Nullable;

/**
 * A committed append that had a request id.
 *
 * @param sources the numbers of the files that it loaded
 * @param argumentsHash a hash of its files and its predicate; empty if an earlier release recorded none
 * @param command absent for a request of stored format 4, whose {@code argumentsHash} is that format's content id
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record LoadedRequest(
        Lineage sources,
        boolean hasRows,
        long epochMillis,
        String argumentsHash,
        @Nullable Command command) {
    /** By {@link #computeKey}. */
    public static final HistoryIndex<LoadedRequest> INDEX = new HistoryIndex<>("request", LoadedRequest.class);

    /** The options that can be compared without the source's files. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    public record Command(String directory, String predicateHash) {}

    public static String computeKey(String requestId) {
        return ContentHash.compute("id " + requestId);
    }
}
