package dev.zaffre.cli.shell;

import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.sql.ast.SessionStatement.Begin;
import dev.zaffre.sql.ast.SessionStatement.Reset;
import dev.zaffre.sql.ast.SessionStatement.SetParameter;
import dev.zaffre.sql.parser.Parser;
import java.io.IOException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The effect of a shell's SET and RESET statements. HTTP has no session, so each submission carries it. */
final class SessionSettings {
    /** Spares the other statements the loading of the parser. */
    private static final Pattern KEYWORD = Pattern.compile("(?i)\\b((re)?set|begin|start)\\b");

    private static final int MAX_STATEMENT_LENGTH = 1000;

    private Map<String, String> values = Map.of();

    Map<String, String> getValues() {
        return values;
    }

    /** Returns false unless {@code sql} is a SET or a RESET. The coordinator validates it, and a refused one changes nothing. */
    boolean tryApplyStatement(String sql, ZaffreClient client) throws IOException {
        Map<String, String> nextValues = new HashMap<>(values);
        switch (tryParseStatement(sql)) {
            case SetParameter set when !set.isLocal() -> nextValues.compute(toKey(set.name()), (_, _) -> set.value());
            case Reset(String name) when name != null -> nextValues.remove(toKey(name));
            case Reset _ -> nextValues.clear();
            case null, default -> {
                return false;
            }
        }
        try (Query _ = client.submit(QueryRequest.of("SELECT 1").withSettings(nextValues))) {
            values = nextValues;
        }
        return true;
    }

    /** Returns whether {@code sql} starts a transaction, which HTTP refuses. */
    static boolean isBegin(String sql) {
        return tryParseStatement(sql) instanceof Begin;
    }

    private static @Nullable Object tryParseStatement(String sql) {
        if (sql.length() > MAX_STATEMENT_LENGTH || !KEYWORD.matcher(sql).find()) {
            return null;
        }
        try {
            return Parser.parseStatement(sql).syntax();
        } catch (ZaffreException _) {
            // The coordinator reports the error.
            return null;
        }
    }

    private static String toKey(String name) {
        return name.toLowerCase(Locale.ROOT);
    }
}
