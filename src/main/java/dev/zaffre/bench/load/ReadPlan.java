package dev.zaffre.bench.load;

import dev.zaffre.client.PageFormat;
import dev.zaffre.client.QueryRequest;
import java.time.Duration;

/**
 * How a client reads a result.
 *
 * @param pagePause the pause after each page
 * @param parallelism the number of fetches in flight; above 1, the query retains rows until they are acknowledged
 */
public record ReadPlan(PageFormat format, long pageSize, Duration pagePause, int parallelism, Ending ending) {
    /** When the client stops reading. Each run also has a deadline. */
    public enum Ending {
        /** At the last row; reaching the deadline first is a failure. */
        LAST_ROW,
        /** At the last row or at the deadline, whichever comes first. */
        DEADLINE,
        /** Once the server has spooled the whole result; reaching the deadline first is a failure. */
        SPOOLED,
        /** Right after the submission. */
        SUBMISSION
    }

    static final ReadPlan DASHBOARD = ofJson(1000, Duration.ZERO, Ending.LAST_ROW);
    static final ReadPlan SLOW_EXPORT = ofJson(1000, Duration.ofMillis(100), Ending.DEADLINE);
    static final ReadPlan FAST_EXPORT = new ReadPlan(PageFormat.ARROW, 100_000, Duration.ZERO, 1, Ending.DEADLINE);

    static ReadPlan ofJson(long pageSize, Duration pagePause, Ending ending) {
        return new ReadPlan(PageFormat.JSON, pageSize, pagePause, 1, ending);
    }

    QueryRequest createRequest(Submission submission) {
        boolean hasInlinePage = format == PageFormat.JSON && ending == Ending.LAST_ROW;
        return new QueryRequest(submission.sql(), parallelism > 1, hasInlinePage ? pageSize : null)
                .withSettings(submission.settings());
    }

    ReadPlan withEnding(Ending newEnding) {
        return new ReadPlan(format, pageSize, pagePause, parallelism, newEnding);
    }
}
