package dev.zaffre.storage.external;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The {@code count} lines of a CSV file that are not rows for one {@code reason}, and the numbers of the first ones. */
public record SkippedLines(Reason reason, long count, List<Long> firstNumbers) {
    private static final int MAX_NUMBER_COUNT = 20;
    private static final int MAX_SENTENCE_COUNT = 1_000;

    /** Why a line is not a row. */
    public enum Reason {
        TITLE("above the table"),
        HEADER("the header"),
        REPEATED_HEADER("a repeat of the header"),
        EMPTY("without any value"),
        FOOTER("the footer");

        private final String description;

        Reason(String description) {
            this.description = description;
        }
    }

    /** Collects the skipped lines of one file, in their order. Not thread-safe. */
    static final class Builder {
        private final Map<Reason, SkippedLines> linesByReason = new EnumMap<>(Reason.class);

        /** Adds the lines from {@code firstLine} to the exclusive {@code endLine}. */
        void addRange(Reason reason, long firstLine, long endLine) {
            if (firstLine < endLine) {
                addLines(new SkippedLines(
                        reason,
                        endLine - firstLine,
                        Stream.iterate(firstLine, line -> line < endLine, line -> line + 1)
                                .limit(MAX_NUMBER_COUNT)
                                .toList()));
            }
        }

        void addLines(SkippedLines lines) {
            linesByReason.merge(
                    lines.reason(),
                    lines,
                    (first, second) -> new SkippedLines(
                            first.reason(),
                            first.count() + second.count(),
                            Stream.concat(first.firstNumbers().stream(), second.firstNumbers().stream())
                                    .sorted()
                                    .limit(MAX_NUMBER_COUNT)
                                    .toList()));
        }

        List<SkippedLines> build() {
            return List.copyOf(linesByReason.values());
        }
    }

    /** Returns sentences for the user. Files that skip the same lines share one. */
    public static List<String> describeFiles(Map<String, List<SkippedLines>> linesByPath) {
        ListMultimap<SkippedLines, String> pathsByLines = LinkedListMultimap.create();
        linesByPath.forEach((path, lines) -> lines.forEach(each -> pathsByLines.put(each, path)));
        List<String> sentences = new ArrayList<>();
        pathsByLines.keySet().stream()
                .limit(MAX_SENTENCE_COUNT)
                .forEach(lines -> sentences.add(lines.formatSentence(pathsByLines.get(lines))));
        long otherCount = pathsByLines.keySet().stream()
                .skip(MAX_SENTENCE_COUNT)
                .mapToLong(lines -> lines.count() * pathsByLines.get(lines).size())
                .sum();
        if (otherCount > 0) {
            sentences.add("Skipped " + otherCount + " more such lines of other files.");
        }
        return sentences;
    }

    private String formatSentence(List<String> paths) {
        return "Skipped %s %s%s of %s%s: %s."
                .formatted(
                        count == 1 ? "line" : "lines",
                        firstNumbers.stream().map(String::valueOf).collect(joining(", ")),
                        count > firstNumbers.size() ? " and " + (count - firstNumbers.size()) + " more" : "",
                        paths.getFirst(),
                        paths.size() == 1 ? "" : " and of " + (paths.size() - 1) + " more like it",
                        reason.description);
    }
}
