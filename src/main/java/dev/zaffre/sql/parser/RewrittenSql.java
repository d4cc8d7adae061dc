package dev.zaffre.sql.parser;

import java.util.List;
import java.util.stream.Collectors;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** The text that Calcite parses. Each token has its own line, so a line number identifies the original token. */
record RewrittenSql(List<Line> lines) {
    /** One line; {@code castTarget} is present on the subscript that stands for a cast. */
    record Line(String text, Token token, @Nullable TypeName castTarget) {}

    String getText() {
        return lines.stream().map(Line::text).collect(Collectors.joining("\n"));
    }

    Line getLine(int lineNumber) {
        return lines.get(Math.clamp(lineNumber - 1, 0, lines.size() - 1));
    }

    Line getLine(SqlNode node) {
        return getLine(node.getParserPosition().getLineNum());
    }

    Position getPosition(SqlNode node) {
        return getLine(node).token().position();
    }
}
