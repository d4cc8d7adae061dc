package dev.zaffre.execution;

/** The kinds of work among which a {@link TaskScheduler} divides the CPU first. */
public enum WorkClass {
    INTERACTIVE,
    BATCH,
    /** The build of a table's image. Queries of both other classes wait for it, so it is never demoted. */
    SHARED_BUILD
}
