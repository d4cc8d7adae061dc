package dev.zaffre.bench.change;

import static java.util.stream.Collectors.toMap;

import dev.zaffre.bench.check.Digest;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A statement whose result identifies the version of {@code table} that it saw. */
record ReadStatement(String table, String sql, Kind kind) {
    private static final Pattern OPERATOR_ROW_COUNT = Pattern.compile(" rows=(\\d+)");

    enum Kind {
        /** Returns the id, the row count and the checksum of each partition. */
        QUERY,
        SHOW_TABLES,
        /** Returns a plan whose first operator scans the whole table. */
        EXPLAIN_ANALYZE
    }

    /** Creates a query from each template, in which {@code :table} stands for {@code table}. */
    static List<ReadStatement> createQueries(String table, Stream<String> templates) {
        return templates
                .map(template -> new ReadStatement(table, template.replace(":table", table), Kind.QUERY))
                .toList();
    }

    /** Returns the contents of each partition. Only a {@link Kind#QUERY} yields checksums. */
    Map<Integer, Digest> parseResult(List<List<String>> rows) {
        return switch (kind) {
            case QUERY ->
                rows.stream()
                        .collect(toMap(
                                row -> Integer.valueOf(row.getFirst()),
                                row -> new Digest(Long.parseLong(row.get(1)), Long.parseLong(row.get(2))),
                                Digest::add));
            case SHOW_TABLES ->
                parseRowCount(rows.stream()
                        .filter(row -> row.getFirst().equals(table))
                        .map(row -> row.get(1)));
            case EXPLAIN_ANALYZE ->
                parseRowCount(
                        OPERATOR_ROW_COUNT.matcher(rows.toString()).results().map(match -> match.group(1)));
        };
    }

    private static Map<Integer, Digest> parseRowCount(Stream<String> rowCounts) {
        return rowCounts.limit(1).collect(toMap(_ -> 0, text -> new Digest(Long.parseLong(text), 0)));
    }
}
