package dev.zaffre.cli.shell;

import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.Futures;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.sql.ast.SessionStatement;
import dev.zaffre.sql.ast.SessionStatement.Reset;
import dev.zaffre.sql.ast.SessionStatement.SetParameter;
import dev.zaffre.sql.parser.Parser;
import dev.zaffre.sql.parser.StatementBoundary;
import java.io.IOException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The effect of a shell's SET and RESET statements. HTTP has no session, so each submission carries it. */
final class SessionSettings {
    private Map<String, String> values = Map.of();

    Map<String, String> getValues() {
        return values;
    }

    /** Returns false unless {@code sql} is a SET or a RESET. The coordinator validates it, and a refused one changes nothing. */
    boolean tryApplyStatement(String sql, ZaffreClient client) throws IOException {
        Map<String, String> nextValues = new HashMap<>(values);
        switch (isSetting(sql) ? tryParseStatement(sql) : null) {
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

    /** Returns whether {@code sql} is meant to start a transaction, which HTTP refuses. It need not be valid. */
    static boolean isBegin(String sql) {
        return Set.of("begin", "start").contains(StatementBoundary.readFirstWord(sql));
    }

    static boolean isTransactionEnd(String sql) {
        Object syntax = tryParseStatement(sql);
        return syntax instanceof SessionStatement.Commit || syntax instanceof SessionStatement.Rollback;
    }

    static boolean isSetting(String sql) {
        return Set.of("set", "reset").contains(StatementBoundary.readFirstWord(sql));
    }

    private static @Nullable Object tryParseStatement(String sql) {
        try {
            return Futures.getResult(CompletableFuture.supplyAsync(
                            () -> Parser.parseStatement(sql),
                            Thread.ofPlatform().stackSize(Parser.STACK_BYTES)::start))
                    .syntax();
        } catch (ZaffreException _) {
            // The coordinator reports the error.
            return null;
        }
    }

    private static String toKey(String name) {
        return name.toLowerCase(Locale.ROOT);
    }
}
