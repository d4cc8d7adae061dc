package dev.zaffre.coordinator.query;

import static dev.zaffre.common.UserText.quoteText;

import com.google.common.base.CharMatcher;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.access.User;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the line of a finished query. It has only the start of the id, which is enough to find the query by. */
final class QueryLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(QueryLog.class);
    private static final int MAX_TEXT_LENGTH = 300;
    private static final CharMatcher WHITE_SPACE = CharMatcher.whitespace();

    private QueryLog() {}

    /** {@code state} is that at the end of the execution; the client may have deleted the query since. */
    static void logQuery(
            QueryState state, QueryStatus status, User user, String sql, @Nullable ZaffreException failure) {
        QueryStatus.Stats stats = status.stats();
        StringBuilder line = new StringBuilder("query=")
                .append(status.queryId(), 0, 8)
                .append(" user=" + user.name())
                .append(" state=" + state)
                .append(" rows=" + status.rowCount())
                .append(" result_bytes=" + stats.resultBytes())
                .append(" queued_ms=" + stats.queuedMs())
                .append(" planning_ms=" + stats.planningMs())
                .append(" elapsed_ms=" + stats.elapsedMs())
                .append(" retry_count=" + stats.retryCount());
        if (failure != null) {
            line.append(" error=" + failure.getCode() + " message=" + quoteText(failure.getMessage(), MAX_TEXT_LENGTH));
        }
        line.append(" sql=" + quoteText(WHITE_SPACE.trimAndCollapseFrom(sql, ' '), MAX_TEXT_LENGTH));
        LOGGER.atInfo()
                .setCause(failure != null && failure.getCode() == ErrorCode.INTERNAL_ERROR ? failure : null)
                .log("{}", line);
    }
}
