package dev.zaffre.differential;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Assembles and splits SQL text. */
final class SqlText {
    private static final Pattern QUOTED_OR_PARENTHESIZED = Pattern.compile("'[^']*'|--.*|\\([^()']*\\)");

    private SqlText() {}

    static String joinList(List<?> items) {
        return items.stream().map(Object::toString).collect(Collectors.joining(", "));
    }

    /** Returns {@code keyword} and the items, or nothing if there are none. */
    static String createClause(String keyword, String separator, List<?> items) {
        return items.isEmpty()
                ? ""
                : items.stream().map(Object::toString).collect(Collectors.joining(separator, " " + keyword + " ", ""));
    }

    /** Returns the statements of a script, in which each ends with a semicolon at the end of a line. */
    static List<String> splitStatements(String script) {
        return Pattern.compile(";$", Pattern.MULTILINE)
                .splitAsStream(script)
                .map(String::strip)
                .filter(statement -> !statement.isEmpty())
                .toList();
    }

    static boolean hasOutermostOrderBy(String sql) {
        String reduced = QUOTED_OR_PARENTHESIZED.matcher(sql).replaceAll("");
        return reduced.equals(sql) ? sql.toUpperCase(Locale.ROOT).contains("ORDER BY") : hasOutermostOrderBy(reduced);
    }
}
