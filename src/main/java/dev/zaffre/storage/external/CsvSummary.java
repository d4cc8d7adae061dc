package dev.zaffre.storage.external;

import dev.zaffre.plan.external.CsvLayout;
import dev.zaffre.transport.codec.Ignorable;
import java.util.List;

/**
 * What a pass over a CSV file has found.
 *
 * @param endOffset the end of its last record
 * @param isSeekable whether the offsets of its text are those of the file, which is neither compressed nor transcoded
 */
public record CsvSummary(
        CsvLayout layout,
        List<ValueProfile> profiles,
        long endOffset,
        boolean isSeekable,
        @Ignorable List<SkippedLines> skippedLines) {
    public boolean hasHeader() {
        return skippedLines.stream().anyMatch(lines -> lines.reason() == SkippedLines.Reason.HEADER);
    }
}
