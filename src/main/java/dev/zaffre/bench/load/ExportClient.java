package dev.zaffre.bench.load;

import dev.zaffre.bench.load.ReadPlan.Ending;
import dev.zaffre.client.PageFormat;
import java.time.Duration;

/** The pace at which a lone client reads an export. */
public enum ExportClient {
    /** Reads one page, then only waits for SPOOLED. */
    IDLE,
    /** Pauses after each page, and stops at SPOOLED. */
    SLOW,
    /** Reads every row as fast as it can. */
    FAST;

    public long getDefaultPageSize() {
        return (this == FAST ? ReadPlan.FAST_EXPORT : ReadPlan.SLOW_EXPORT).pageSize();
    }

    public ReadPlan createPlan(PageFormat format, long pageSize, int parallelism) {
        Duration pagePause = switch (this) {
            case IDLE -> Duration.ofDays(1);
            case SLOW -> ReadPlan.SLOW_EXPORT.pagePause();
            case FAST -> Duration.ZERO;
        };
        return new ReadPlan(format, pageSize, pagePause, parallelism, this == FAST ? Ending.LAST_ROW : Ending.SPOOLED);
    }
}
