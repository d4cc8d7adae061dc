package dev.zaffre.dispatch;

import dev.zaffre.transport.Empty;
import dev.zaffre.transport.RequestType;

/** The attempt that ran on the thread at whose fatal error a worker's previous process ended. */
public record CrashReport(String attemptId) {
    /** Starting worker to each coordinator. One of an earlier release answers UNSUPPORTED. */
    public static final RequestType<CrashReport, Empty> REQUEST =
            new RequestType<>("control.crash_report", CrashReport.class, Empty.class);
}
