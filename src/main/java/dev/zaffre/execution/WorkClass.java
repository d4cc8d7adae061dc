package dev.zaffre.execution;

/** The kinds of work among which a {@link TaskScheduler} divides the CPU first. */
public enum WorkClass {
    INTERACTIVE,
    BATCH,
    /** A short step of a table change. Unlike batch work, it does not wait while other batch tasks repay their long slices. */
    SMALL_WRITE,
    /** The build of a table's image. Queries of both other classes wait for it, so it is never demoted. */
    SHARED_BUILD
}
