package dev.zaffre.execution;

/** What a node knows about an attempt before it runs. With the CPU time used, it sets the {@link CpuAccount}'s level. */
public enum WorkClass {
    /** A query that is not known to be long. */
    SHORT,
    LONG,
    /** The build of a table's image. Queries of every level wait for it, so it is never demoted. */
    SHARED_BUILD
}
